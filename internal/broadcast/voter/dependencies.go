package voter

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// HasMissingDependency reports whether block needs a lock that this member lacks, while the block or the certificate
// that would supply it is in transit. Only the messages of block's own relay show that, so no sender can delay a vote.
func (l *Ledger) HasMissingDependency(block *wire.Block) bool {
	for _, record := range l.blocks.ofGroupRelays.records {
		if record.relay != block.Header.Relay || record.expiry >= block.Header.Expiry {
			continue
		}
		if !record.hasBlock && l.needsMissingBlock(block, record) || l.needsMissingCertificate(block, record) {
			return true
		}
	}
	return false
}

// needsMissingBlock reports whether block confirms a missing lock of the round of record, which has only certificates.
func (l *Ledger) needsMissingBlock(block *wire.Block, record *blockRecord) bool {
	round := l.state.member.Roster.ComputeRound(&record.certificates[0].BlockHeader)
	return slices.ContainsFunc(block.Confirmations, func(confirmation wire.Confirmation) bool {
		return confirmation.Round == round && l.isLockMissing(confirmation)
	})
}

// needsMissingCertificate reports whether block confirms a fresh link of record that none of its certificates echoes.
func (l *Ledger) needsMissingCertificate(block *wire.Block, record *blockRecord) bool {
	for index, link := range record.proposed {
		if l.locked[link.Ready.Digest] != nil || link.Ready.Height <= l.state.GetDeliveredHeight(link.Ready.Sender) {
			continue
		}
		isEcho := func(certificate *evidence.Certificate) bool {
			return l.state.member.Roster.EchoesIndex(certificate, index, link)
		}
		confirmation := wire.Confirmation{Sender: link.Ready.Sender, Ready: link.Ready.Digest, Round: link.Ready.Time}
		if slices.Contains(block.Confirmations, confirmation) && !slices.ContainsFunc(record.certificates, isEcho) {
			return true
		}
	}
	return false
}

func (l *Ledger) isLockMissing(confirmation wire.Confirmation) bool {
	return l.locked[confirmation.Ready] == nil && !l.state.streams[confirmation.Sender].isDeliveredHead(confirmation.Ready)
}
