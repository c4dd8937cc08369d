package evidence

// FormatVersion is the version of every signed and hashed layout in this package.
const FormatVersion = 1

// Tag separates the domains of signed and hashed messages.
type Tag uint8

// The tags of format version 1.
const (
	TagRoster Tag = iota + 1
	TagRecord
	TagOpening
	TagBatch
	TagReady
	TagBlock
	TagVote
	TagCertificate
	TagRound
	TagReading
	TagBundle
	TagBundleEcho
	TagBundleReady
	TagSyncLog
	_ // Unassigned.
	TagConfirmation
	// TagTicket starts the input of a draw for the relay, and appears in no evidence.
	TagTicket
)

// The tags of a two-phase epoch.
const (
	// TagLink is TagReady for the unsigned header of a link.
	TagLink Tag = 48
	// TagTimedBatch is TagBatch for a batch with a deadline.
	TagTimedBatch Tag = 49
	// TagReadyRounds starts the input of a block's last entry, which commits to the rounds of its confirmations.
	TagReadyRounds Tag = 50
)

// TagExport starts an export file, and the message that its exporter signs.
const TagExport Tag = 32

// The tags of an epoch change.
const (
	TagClosing Tag = 20
	// TagClosingPrepare is for peer messages, and appears in no evidence.
	TagClosingPrepare Tag = 21
	// TagKeyStatement is for peer messages, and appears in no evidence.
	TagKeyStatement Tag = 22
	// TagAddressRecord is for peer messages, and appears in no evidence.
	TagAddressRecord Tag = 40
	// TagLossStatement is for peer messages, and appears in no evidence.
	TagLossStatement Tag = 28
	// TagUpgradeStatement is for peer messages, and appears in no evidence.
	TagUpgradeStatement Tag = 61
	// TagSelfProposal is for peer messages, and appears in no evidence.
	TagSelfProposal Tag = 57
	// TagInventory is for peer messages, and appears in no evidence.
	TagInventory Tag = 60
	// TagEpochExport is TagExport for an export that has a part for each epoch.
	TagEpochExport Tag = 33
	// TagEpochArchive starts an archive file that carries the rosters up to its epoch.
	TagEpochArchive Tag = 34
)

// appendDomain appends: "quorate" | format version u8 | tag u8.
func appendDomain(buffer []byte, tag Tag) []byte {
	return append(append(buffer, "quorate"...), FormatVersion, byte(tag))
}

// AppendPrefix appends the start of every message signed under r:
//
//	"quorate" | format version u8 | tag u8 | roster digest [32]
func (r *Roster) AppendPrefix(buffer []byte, tag Tag) []byte {
	return AppendDigest(appendDomain(buffer, tag), r.digest)
}
