package timestamping

import (
	"context"
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// archiveFilePattern matches the files of an archive directory that are never written twice under one name.
const archiveFilePattern = "../epoch-*/*/*.export"

// Renewal describes a new token.
type Renewal struct {
	TokenPath string `json:"token"`
	Time      Time   `json:"time"`
	// Expiry is the time by which the next token must follow.
	Expiry Time `json:"renew_by"`
	// NewFileCount is the number of files that no earlier token covers.
	NewFileCount      int `json:"new_file_count"`
	EarlierTokenCount int `json:"earlier_token_count"`
	// Warnings name what the earlier tokens no longer prove.
	Warnings []string `json:"warnings,omitempty"`
}

// AddToken appends a token to the chain in directory. It covers the earlier ones, and the files at paths.
func (a Authority) AddToken(ctx context.Context, directory string, paths []string) (*Renewal, error) {
	covered := map[string]evidence.Digest{}
	c, err := readChain(directory, func(_ int, listed entry) { covered[listed.name] = listed.digest })
	if err != nil {
		return nil, fmt.Errorf("read the earlier tokens: %w", err)
	}
	result := &Renewal{TokenPath: c.getPath(len(c.tokens), tokenName), EarlierTokenCount: len(c.tokens)}
	entries, err := result.listNewEntries(directory, paths, covered)
	if err != nil {
		return nil, err
	}
	var manifest []byte
	for _, listed := range append(c.lastEntries, entries...) {
		manifest = fmt.Appendf(manifest, "%s  %s\n", listed.digest, listed.name)
	}
	if manifest == nil {
		return nil, fmt.Errorf("%s has no *.export or *.checkpoint file", filepath.Dir(directory))
	}
	next, err := a.requestToken(ctx, sha256.Sum256(manifest))
	if err != nil {
		return nil, fmt.Errorf("timestamp authority: %w", err)
	}
	expiry, err := next.verifySigner(a.Roots)
	if err != nil {
		return nil, fmt.Errorf("timestamp authority: %w", err)
	}
	if last := len(c.tokens) - 1; last >= 0 {
		if _, err := c.tokens[last].verifyRenewal(a.Roots, next); err != nil {
			result.Warnings = append(result.Warnings, c.explainRejection(last, err).Error()+".")
		}
	}
	result.Time, result.Expiry, result.NewFileCount = Time(next.latest), Time(expiry), len(entries)
	return result, c.writeNextToken(manifest, next.response)
}

// listNewEntries returns the files at paths that covered lacks, and adds a warning for each that has changed.
func (r *Renewal) listNewEntries(directory string, paths []string, covered map[string]evidence.Digest) (entries []entry, err error) {
	for _, path := range paths {
		name, err := filepath.Rel(directory, path)
		if err != nil {
			return nil, err
		} else if strings.ContainsAny(name, "\r\n") {
			return nil, fmt.Errorf("the path %q has a line break: rename it", path)
		}
		earlierDigest, isListed := covered[name]
		if isImmutable, _ := filepath.Match(archiveFilePattern, name); isListed && isImmutable { // The pattern is valid.
			continue
		}
		digest, err := hashFile(path)
		if err != nil {
			return nil, err
		}
		if digest == earlierDigest {
			continue
		} else if isListed {
			r.Warnings = append(r.Warnings, path+" has changed since its last token.")
		}
		entries = append(entries, entry{digest, name})
	}
	return entries, nil
}
