package store

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/store/superblock"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// ReadKnownEpoch returns the last epoch that the superblock or the adopted rosters of the data directory in options state, or 0.
// Both outlast the loss of that epoch's directory. Unreadable rosters count as those of defaultEpoch.
func ReadKnownEpoch(options Options, defaultEpoch uint64) uint64 {
	var adopted struct {
		Epoch uint64 `json:"epoch"`
	}
	text, err := textfile.Read(filepath.Join(options.Directory, "roster.json"))
	if !errors.Is(err, fs.ErrNotExist) && (err != nil || json.Unmarshal(text, &adopted) != nil) {
		adopted.Epoch = defaultEpoch
	}
	return max(adopted.Epoch, superblock.ReadVotedEpoch(cmp.Or(options.FS, disk.OS), options.Directory))
}
