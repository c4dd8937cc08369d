package pinlog

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sort"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// maxUnpinnedCount bounds the search for the pinned root, which a restored tree lacks. It is the rounds of a closing that takes a week.
const maxUnpinnedCount = 1 << 16

// treeFile has the stored hashes of package tlog, in the order of their indexes. File is nil if it could not be opened.
type treeFile struct {
	*os.File
	// leafCount omits a leaf whose hashes are torn.
	leafCount int64
}

func (l *Log) openTree(flag int) (tree treeFile, err error) {
	if tree.File, err = os.OpenFile(filepath.Join(l.directory, "tree"), flag, 0o600); err != nil {
		return tree, err
	}
	info, err := tree.Stat()
	if err != nil {
		return treeFile{}, errors.Join(err, tree.Close())
	}
	hashCount := info.Size() / tlog.HashSize
	lacksLeaf := func(index int) bool { return tlog.StoredHashCount(int64(index)+1) > hashCount }
	tree.leafCount = int64(sort.Search(int(hashCount), lacksLeaf))
	return tree, nil
}

// ReadHashes implements tlog.HashReader.
func (t treeFile) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for position, index := range indexes {
		if _, err := t.ReadAt(hashes[position][:], index*tlog.HashSize); err != nil {
			return nil, err
		}
	}
	return hashes, nil
}

// computeRoot returns that of the first leafCount leaves, or zero if there are none or they are unreadable.
func (t treeFile) computeRoot(leafCount int64) evidence.Digest {
	root, err := tlog.TreeHash(leafCount, t)
	if err != nil || leafCount == 0 {
		return evidence.Digest{}
	}
	return evidence.Digest(root)
}

// buildProof returns nil unless index < leafCount, and the path is readable.
func (t treeFile) buildProof(index, leafCount int64) *evidence.PinProof {
	path, err := tlog.ProveRecord(leafCount, index, t)
	if err != nil {
		return nil
	}
	proof := &evidence.PinProof{Index: uint32(index), LeafCount: uint32(leafCount)}
	for _, sibling := range path {
		proof.Path = append(proof.Path, evidence.Digest(sibling))
	}
	return proof
}

func (l *Log) readRoot() evidence.Digest {
	tree, _ := l.openTree(os.O_RDONLY) // An unreadable tree is empty.
	defer tree.Close()
	return tree.computeRoot(tree.leafCount)
}

func (l *Log) findPinnedCount() int64 {
	tree, _ := l.openTree(os.O_RDONLY) // An unreadable tree is empty.
	defer tree.Close()
	for count := tree.leafCount; count > max(0, tree.leafCount-maxUnpinnedCount); count-- {
		if root := tree.computeRoot(count); root != (evidence.Digest{}) && slices.Contains(l.closing.Pins, root) {
			return count
		}
	}
	return 0
}

// appendLeaves returns the index of the first of entries, and the new root.
func (l *Log) appendLeaves(entries []Entry) (firstIndex int64, root evidence.Digest, err error) {
	if err := textfile.CreateDirectory(l.directory, textfile.PrivateDirectoryMode); err != nil {
		return 0, root, err
	}
	tree, err := l.openTree(os.O_RDWR | os.O_CREATE)
	if err != nil {
		return 0, root, err
	}
	defer tree.Close()
	for offset, entry := range entries {
		if err := tree.writeLeaf(tree.leafCount+int64(offset), entry.Leaf); err != nil {
			return 0, root, err
		}
	}
	return tree.leafCount, tree.computeRoot(tree.leafCount + int64(len(entries))), tree.Sync()
}

func (t treeFile) writeLeaf(index int64, leaf evidence.Digest) error {
	hashes, readErr := tlog.StoredHashesForRecordHash(index, tlog.Hash(leaf), t)
	var data []byte
	for _, hash := range hashes {
		data = append(data, hash[:]...)
	}
	_, err := t.WriteAt(data, tlog.StoredHashCount(index)*tlog.HashSize)
	return errors.Join(readErr, err)
}
