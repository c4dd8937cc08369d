package voter

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// HasMissingDependency reports whether block needs a lock that this member lacks, while the block or the certificate
// that would supply it is in transit. Only the messages of block's own relay show that, so no sender can delay a vote.
// A true result holds until the next block or certificate of a group relay, so other inputs cost no search.
func (l *Ledger) HasMissingDependency(block *wire.Block) bool {
	list := &l.blocks.ofGroupRelays
	if slices.Contains(list.dependents, block.Digest) {
		return true
	}
	missing, missingRounds := map[wire.Confirmation]bool{}, map[evidence.Time]bool{}
	for _, confirmation := range block.Confirmations {
		if l.isLockMissing(confirmation) {
			missing[confirmation], missingRounds[confirmation.Round] = true, true
		}
	}
	isNeeded := func(record *blockRecord) bool {
		if record.relay != block.Header.Relay || record.expiry >= block.Header.Expiry {
			return false
		} else if !record.hasBlock {
			return missingRounds[l.state.member.Roster.ComputeRound(&record.certificates[0].BlockHeader)]
		}
		return l.needsMissingCertificate(missing, record)
	}
	if len(missing) == 0 || !slices.ContainsFunc(list.records, isNeeded) {
		return false
	}
	list.dependents = append(list.dependents, block.Digest)
	return true
}

// needsMissingCertificate reports whether missing confirms a fresh link of record that none of its certificates echoes.
func (l *Ledger) needsMissingCertificate(missing map[wire.Confirmation]bool, record *blockRecord) bool {
	for index, link := range record.proposed {
		if link.Ready.Height <= l.state.GetDeliveredHeight(link.Ready.Sender) {
			continue
		}
		isEcho := func(certificate *evidence.Certificate) bool {
			return l.state.member.Roster.EchoesIndex(certificate, index, link)
		}
		confirmation := wire.Confirmation{Sender: link.Ready.Sender, Ready: link.Ready.Digest, Round: link.Ready.Time}
		if missing[confirmation] && !slices.ContainsFunc(record.certificates, isEcho) {
			return true
		}
	}
	return false
}

func (l *Ledger) isLockMissing(confirmation wire.Confirmation) bool {
	return l.locked[confirmation.Ready] == nil && !l.state.streams[confirmation.Sender].isDeliveredHead(confirmation.Ready)
}
