package merkle

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"testing"
)

func buildLeaves(leafCount int) (leaves [][32]byte) {
	for index := range leafCount {
		leaves = append(leaves, HashLeaf([]byte{byte(index)}))
	}
	return leaves
}

// computeRootByLevels pairs the nodes of each level, and moves an unpaired last node up unchanged.
func computeRootByLevels(level [][32]byte) [32]byte {
	for len(level) > 1 {
		var parents [][32]byte
		for pair := range slices.Chunk(level, 2) {
			if parents = append(parents, pair[0]); len(pair) == 2 {
				parents[len(parents)-1] = sha256.Sum256(slices.Concat([]byte{1}, pair[0][:], pair[1][:]))
			}
		}
		level = parents
	}
	return level[0]
}

func TestRootMatchesCertificateTransparency(t *testing.T) {
	var leaves [][32]byte
	for _, text := range []string{"", "00", "10", "2021", "3031", "40414243", "5051525354555657", "606162636465666768696a6b6c6d6e6f"} {
		data, _ := hex.DecodeString(text)
		leaves = append(leaves, HashLeaf(data))
	}
	const expected = "5dc9da79a70659a9ad559cb701ded9a2ab9d823aad2f4960cfe370eff4604328"
	if root := ComputeRoot(leaves); hex.EncodeToString(root[:]) != expected {
		t.Errorf("root is %x, expected %s", root, expected)
	}
}

func TestPathProvesOnlyItsOwnIndex(t *testing.T) {
	for leafCount := 1; leafCount <= 34; leafCount++ {
		leaves := buildLeaves(leafCount)
		root := computeRootByLevels(leaves)
		if ComputeRoot(leaves) != root {
			t.Fatalf("root of %d leaves is %x, expected %x", leafCount, ComputeRoot(leaves), root)
		}
		for index, leaf := range leaves {
			path := ComputePath(leaves, index)
			for claimedIndex := -1; claimedIndex <= leafCount; claimedIndex++ {
				actual, fits := ComputeRootFromPath(leaf, claimedIndex, leafCount, path)
				if (fits && actual == root) != (claimedIndex == index) {
					t.Errorf("path of leaf %d of %d has the wrong result at index %d", index, leafCount, claimedIndex)
				}
			}
		}
	}
}

func TestPathOfWrongLengthDoesNotFit(t *testing.T) {
	leaves := buildLeaves(5)
	for index, leaf := range leaves {
		path := ComputePath(leaves, index)
		for _, wrongPath := range [][][32]byte{path[1:], append(path, leaf)} {
			if _, fits := ComputeRootFromPath(leaf, index, len(leaves), wrongPath); fits {
				t.Errorf("path of %d hashes fits leaf %d, which needs %d", len(wrongPath), index, len(path))
			}
		}
	}
}

func TestDifferentLeafListsHaveDifferentRoots(t *testing.T) {
	leaves := buildLeaves(3)
	if ComputeRoot(append(leaves, leaves[2])) == ComputeRoot(leaves) {
		t.Error("repeating the last leaf keeps the root")
	}
	if HashLeaf(leaves[0][:], leaves[1][:]) == ComputeRoot(leaves[:2]) {
		t.Error("a leaf has the hash of an inner node")
	}
}
