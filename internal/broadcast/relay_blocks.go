package broadcast

import "github.com/hillcrest-clearing/quorate/evidence"

// maxRelayBlockCount is about the number of blocks that the fastest relay sends in one block lifetime.
const maxRelayBlockCount = 4096

// maxMissingBlockCount covers the blocks that a relay can omit before the member fetches.
const maxMissingBlockCount = 64

// blockParts is a set of the messages that a relay owes every member for one block.
type blockParts uint8

const (
	blockPart blockParts = 1 << iota
	certificatePart
	allParts = blockPart | certificatePart
)

// relayBlocks records what the current relays have sent this member. That it had to fetch a link does not show that the relay
// has omitted it: a faulty sender can hide one step of the link from f honest members, and submit only the next step to the relay.
type relayBlocks struct {
	// partsByDigest has the last maxRelayBlockCount blocks at least, with previousPartsByDigest.
	partsByDigest, previousPartsByDigest map[evidence.Digest]blockParts
	// missing has the last certificates that have come before their blocks.
	missing []missingBlock
}

type missingBlock struct {
	digest evidence.Digest
	round  evidence.Time
}

// recordCertificate takes that of a block of round.
func (b *relayBlocks) recordCertificate(blockDigest evidence.Digest, round evidence.Time) {
	if b.getParts(blockDigest) == 0 {
		b.missing = append(b.missing[max(0, len(b.missing)+1-maxMissingBlockCount):], missingBlock{blockDigest, round})
	}
	b.recordParts(blockDigest, certificatePart)
}

func (b *relayBlocks) getParts(blockDigest evidence.Digest) blockParts {
	return b.partsByDigest[blockDigest] | b.previousPartsByDigest[blockDigest]
}

func (b *relayBlocks) recordParts(blockDigest evidence.Digest, parts blockParts) {
	if b.partsByDigest == nil || len(b.partsByDigest) == maxRelayBlockCount {
		b.partsByDigest, b.previousPartsByDigest = map[evidence.Digest]blockParts{}, b.partsByDigest
	}
	b.partsByDigest[blockDigest] |= parts
}

// recordFetchedLinks reports whether links have a certificate of relay whose block, or which itself, has not come from relay,
// or were fresh in a block of which only the certificate has. Each block counts once.
// A certificate that has expired by now does not count, since it may be forgotten.
func (b *relayBlocks) recordFetchedLinks(links []evidence.Delivery, relay int, now evidence.Time) (hasMissedBlock bool) {
	for _, link := range links {
		certificate := link.Certificate
		isOwed := certificate != nil && certificate.Relay == relay && certificate.Expiry > now
		if isOwed && b.getParts(certificate.BlockDigest) != allParts {
			b.recordParts(certificate.BlockDigest, allParts)
			hasMissedBlock = true
		}
		for _, missing := range b.missing {
			if missing.round == link.Ready.Time && b.getParts(missing.digest) == certificatePart {
				b.recordParts(missing.digest, allParts)
				hasMissedBlock = true
			}
		}
	}
	return hasMissedBlock
}
