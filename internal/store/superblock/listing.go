package superblock

import (
	"fmt"
	"strings"
)

// origin is why a directory counts as having lost state, unless it is originOwn.
type origin uint8

const (
	// originCopy is that of a recognized copy, and of a file with the operator's mark or any other unknown text.
	originCopy origin = iota
	// originEmpty is that of a directory that was empty: at a first start, or after the loss of a disk.
	originEmpty
	// originDamaged is that of the member's own directory, which has less than it listed.
	originDamaged
	originOwn
)

// listing is the content of the superblock. The text of originOwn and originDamaged is:
//
//	inode 9986442 born 1799510808149621017
//	epoch 2
//	store 9c41d07e52b3a6f8 commits 412873
//	seal 1
//	damaged    (only for originDamaged)
//
// The third release wrote the first line, and then "epoch", "damaged" or nothing.
type listing struct {
	origin origin
	// votedEpoch is the last epoch in which the member has rejoined on this directory. It is positive for originOwn.
	votedEpoch uint64
	// store is a durable version of the store of votedEpoch.
	store StoreVersion
	// sealedEpoch is the last epoch whose seal is durable, or 0.
	sealedEpoch uint64
}

const (
	emptyText    = "empty\n"
	restoredText = "restored\n"
	damagedLine  = "damaged\n"
	epochFormat  = "epoch %d\n"
	listFormat   = epochFormat + "store %x commits %d\nseal %d\n"
)

func (l *listing) markDamaged() {
	if l.origin == originOwn {
		l.origin = originDamaged
	}
}

// formatText returns the text of l in a file whose first line is identity.
func (l *listing) formatText(identity string) string {
	text := identity + fmt.Sprintf(listFormat, l.votedEpoch, l.store.Lineage, l.store.CommitCount, l.sealedEpoch)
	return [...]string{originCopy: restoredText, originEmpty: emptyText, originDamaged: text + damagedLine, originOwn: text}[l.origin]
}

// parseListing reads the text of a file with identity.
func parseListing(text, identity string) listing {
	if text == emptyText {
		return listing{origin: originEmpty}
	}
	list, hasIdentity := strings.CutPrefix(text, identity)
	list, isDamaged := strings.CutSuffix(list, damagedLine)
	parsed := listing{origin: originOwn}
	// The comparisons reject other text.
	_, _ = fmt.Sscanf(list, listFormat, &parsed.votedEpoch, &parsed.store.Lineage, &parsed.store.CommitCount, &parsed.sealedEpoch)
	isThirdRelease := list == "" || list == fmt.Sprintf(epochFormat, parsed.votedEpoch)
	if !hasIdentity || list != parsed.formatText("") && !isThirdRelease {
		return listing{origin: originCopy}
	}
	if isDamaged {
		parsed.markDamaged()
	}
	return parsed
}
