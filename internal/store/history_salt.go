package store

import (
	"math"
	"slices"
	"sort"

	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// historySalt enters the history hash of the links that one process has appended, which start at firstOrdinal.
//
// Sender and height do not determine a link: a group that restores its backups delivers other links at the same
// heights, possibly in the same order. A restored directory continues with another salt, and so refuses every later cursor.
type historySalt struct {
	firstOrdinal, value uint64
}

// historySalts is in ascending order of firstOrdinal. Links before the first, those of format 3 or 4, have the salt 0.
// The slice is replaced, never modified.
type historySalts []historySalt

// findValue returns the salt of the link at ordinal.
func (s historySalts) findValue(ordinal uint64) uint64 {
	if count := sort.Search(len(s), func(index int) bool { return s[index].firstOrdinal > ordinal }); count > 0 {
		return s[count-1].value
	}
	return 0
}

// addSalt returns s with next, and without the salt of a process that has appended no link.
func (s historySalts) addSalt(next historySalt) historySalts {
	if s.findValue(next.firstOrdinal) == next.value {
		return s
	}
	return append(slices.DeleteFunc(slices.Clone(s), func(salt historySalt) bool { return salt.firstOrdinal >= next.firstOrdinal }), next)
}

// appendHistorySalts appends: salt count u32 | salts: first ordinal u64 | value u64.
func appendHistorySalts(buffer []byte, salts historySalts) []byte {
	return codec.AppendList(buffer, salts, func(buffer []byte, salt historySalt) []byte {
		return codec.AppendUint64(codec.AppendUint64(buffer, salt.firstOrdinal), salt.value)
	})
}

func readHistorySalts(reader *codec.Reader) historySalts {
	return codec.ReadList(reader, "history salt", math.MaxInt32, func() historySalt {
		return historySalt{firstOrdinal: reader.ReadUint64(), value: reader.ReadUint64()}
	})
}
