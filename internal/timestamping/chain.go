package timestamping

import (
	"bufio"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// A chain is a directory with one subdirectory for each token, from 000001. No file in it ever changes.
//
//	NUMBER/SHA256SUMS  lines "DIGEST  NAME": both files of the previous token, and the evidence that no earlier token covers
//	NUMBER/token.tsr   the TimeStampResp over SHA256SUMS
const (
	manifestName = "SHA256SUMS"
	tokenName    = "token.tsr"
	// fileChainSuffix follows a file's name, and directoryChainName is in the directory that it covers.
	fileChainSuffix    = ".timestamps"
	directoryChainName = "quorate" + fileChainSuffix
)

// GetChainPath returns the directory for the tokens of the file or directory at path.
func GetChainPath(path string) string {
	if isDirectory(path) {
		return filepath.Join(path, directoryChainName)
	}
	return path + fileChainSuffix
}

// FindChains returns the absolute paths of the chains beside the files at paths, and in the directories above them.
func FindChains(paths []string) []string {
	candidates := map[string]bool{}
	for _, path := range paths {
		path = makeAbsolute(path)
		candidates[path+fileChainSuffix] = true
		for ; path != filepath.Dir(path); path = filepath.Dir(path) {
			candidates[filepath.Join(filepath.Dir(path), directoryChainName)] = true
		}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(candidates)), func(path string) bool { return !isDirectory(path) })
}

// FindNestedChains returns the absolute paths of the chains below the directory root, except its own, whatever files they cover.
// It omits hidden directories and lost+found. After an error it continues with the other directories.
func FindNestedChains(root string) (chains []string, failure error) {
	if !isDirectory(root) {
		return nil, nil
	}
	root = makeAbsolute(root) + string(filepath.Separator) // WalkDir then follows a symbolic link at root.
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if failure = errors.Join(failure, err); err != nil || path == root {
			return nil //nolint:nilerr // failure has it.
		}
		name := entry.Name()
		isChain := strings.HasSuffix(name, fileChainSuffix) && isDirectory(path)
		if isChain && path != GetChainPath(root) {
			chains = append(chains, path)
		}
		if entry.IsDir() && (isChain || strings.HasPrefix(name, ".") || name == "lost+found") {
			return fs.SkipDir
		}
		return nil
	})
	return chains, errors.Join(failure, err)
}

func makeAbsolute(path string) string {
	if absolute, err := filepath.Abs(path); err == nil {
		return absolute
	}
	return path
}

func isDirectory(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

type chain struct {
	directory string
	tokens    []*token
	// lastEntries has the files of the last token, which the next manifest must list.
	lastEntries []entry
}

// entry is a line of a manifest. name is relative to the chain's directory.
type entry struct {
	digest evidence.Digest
	name   string
}

func formatTokenNumber(index int) string { return fmt.Sprintf("%06d", index+1) }

func (c *chain) getPath(index int, name string) string {
	return filepath.Join(c.directory, formatTokenNumber(index), name)
}

// readChain verifies each token's signature, and that it covers its predecessor. It checks no certificate path.
// visit receives each entry with its token's index, in ascending order. A missing directory has no tokens.
func readChain(directory string, visit func(index int, listed entry)) (*chain, error) {
	children, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	c := &chain{directory: directory}
	for _, child := range children {
		if _, err := strconv.Atoi(child.Name()); err != nil {
			continue
		} else if err := c.readNextToken(visit); err != nil {
			return nil, err
		}
	}
	return c, nil
}

func (c *chain) readNextToken(visit func(index int, listed entry)) error {
	index, isListed := len(c.tokens), map[entry]bool{}
	for _, required := range c.lastEntries {
		isListed[required] = false
	}
	imprint, err := readManifest(c.getPath(index, manifestName), func(listed entry) {
		if _, isRequired := isListed[listed]; isRequired {
			isListed[listed] = true
		}
		visit(index, listed)
	})
	if err != nil {
		return err
	}
	file, err := os.Open(c.getPath(index, tokenName))
	if err != nil {
		return err
	}
	defer file.Close()
	response, err := io.ReadAll(io.LimitReader(file, maxResponseSize+1))
	if err != nil {
		return err
	}
	next, err := parseToken(response, imprint)
	if err != nil {
		return fmt.Errorf("%s: %w", file.Name(), err)
	}
	for _, required := range c.lastEntries {
		if !isListed[required] {
			return fmt.Errorf("%s is not the file that %s covers", filepath.Join(c.directory, required.name), file.Name())
		}
	}
	number := formatTokenNumber(index)
	c.tokens = append(c.tokens, next)
	c.lastEntries = []entry{{imprint, number + "/" + manifestName}, {sha256.Sum256(response), number + "/" + tokenName}}
	return nil
}

// readManifest passes each entry to visit, and returns the digest of the file.
func readManifest(path string, visit func(entry)) (digest evidence.Digest, err error) {
	file, err := os.Open(path)
	if err != nil {
		return digest, err
	}
	defer file.Close()
	hash := sha256.New()
	lines := bufio.NewScanner(io.TeeReader(file, hash))
	for lineNumber := 1; lines.Scan(); lineNumber++ {
		digestText, name, _ := strings.Cut(lines.Text(), "  ")
		listed := entry{name: name}
		if err := listed.digest.UnmarshalText([]byte(digestText)); err != nil {
			return digest, fmt.Errorf("%s, line %d: %w", path, lineNumber, err)
		}
		visit(listed)
	}
	if err := lines.Err(); err != nil {
		return digest, fmt.Errorf("%s: %w", path, err)
	}
	return evidence.Digest(hash.Sum(nil)), nil
}

// writeNextToken durably adds both files in one rename, which fails if another process has added that token.
func (c *chain) writeNextToken(manifest, response []byte) error {
	temporary, target := filepath.Join(c.directory, ".partial-"+rand.Text()), c.getPath(len(c.tokens), "")
	if err := textfile.CreateDirectory(temporary, 0o777); err != nil {
		return err
	}
	defer os.RemoveAll(temporary)
	if err := errors.Join(
		textfile.Create(filepath.Join(temporary, manifestName), manifest, 0o644),
		textfile.Create(filepath.Join(temporary, tokenName), response, 0o644),
	); err != nil {
		return err
	}
	if err := os.Rename(temporary, target); errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("another process has added %s: run the command again", target)
	} else if err != nil {
		return err
	}
	return textfile.SyncParent(target)
}

func hashFile(path string) (digest evidence.Digest, err error) {
	file, err := os.Open(path)
	if err != nil {
		return digest, err
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return evidence.Digest(hash.Sum(nil)), err
}
