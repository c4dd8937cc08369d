package keyfile

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// CreateTokenFile writes one random token to a new private file. It never overwrites a file.
func CreateTokenFile(path string) error {
	return textfile.Create(path, []byte(rand.Text()+"\n"), textfile.PrivateMode)
}

// TokenCounts are the numbers of tokens in a file before and after an edit.
type TokenCounts struct{ Previous, Current int }

// AddToken adds a random token to the file at path, and writes it alone to a new file at outputPath, unless that is "".
// It sets each zero field of rights from the newest token of that name, so that a replacement gains no right.
//
// A token precedes the older ones of its name. The first one of a name is appended, since clients send the file's first token.
func AddToken(path string, rights *Rights, outputPath string) (TokenCounts, error) {
	secret, hasOutput := rand.Text(), false
	counts, err := editTokenLines(path, func(lines []string) ([]string, error) {
		index, err := inheritRights(lines, rights)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		line := strings.TrimSpace(secret+" "+rights.FormatAttributes()) + "\n"
		if _, err := parseToken(line, validateTokenSyntax); err != nil {
			return nil, fmt.Errorf("the new token %w", err)
		} else if rights.HasExpired() {
			return nil, fmt.Errorf("the new token expires at %s, expected a later --expires", rights.Expires.UTC().Format(time.RFC3339))
		}
		if outputPath != "" {
			err = textfile.Create(outputPath, []byte(secret+"\n"), textfile.PrivateMode)
			hasOutput = err == nil
		}
		return slices.Insert(lines, index, line), err
	})
	if err != nil && hasOutput {
		err = errors.Join(err, os.Remove(outputPath))
	}
	return counts, err
}

// inheritRights completes rights, and returns the index in lines for their token.
func inheritRights(lines []string, rights *Rights) (int, error) {
	if rights.Name == "" {
		return 0, nil
	}
	index := slices.IndexFunc(lines, func(line string) bool { return findName(line) == rights.Name })
	if index < 0 {
		return len(lines), checkDeletedLimits(lines, rights)
	}
	previous, err := parseToken(lines[index], validateTokenSyntax)
	if err != nil {
		return 0, fmt.Errorf("line %d %w", index+1, err)
	}
	if len(rights.PublishTopics) == 0 {
		rights.PublishTopics = previous.PublishTopics
	}
	if len(rights.ReadTopics) == 0 {
		rights.ReadTopics = previous.ReadTopics
	}
	rights.IDPrefix, rights.Rate = cmp.Or(rights.IDPrefix, previous.IDPrefix), cmp.Or(rights.Rate, previous.Rate)
	rights.Expires = cmp.Or(rights.Expires, previous.Expires)
	return index, nil
}

// findName returns the name on line, even if the line is invalid, or "".
func findName(line string) string {
	for index, word := range listWords(line) {
		if encoded, isName := strings.CutPrefix(word, "name="); isName && index > 0 {
			name, _ := url.PathUnescape(encoded) // An invalid escape gives "".
			return name
		}
	}
	return ""
}

// PruneTokens removes each token of name at path, except the first. The name "" selects the tokens without one.
func PruneTokens(path, name string) (TokenCounts, error) {
	hasName := func(line string) bool { return hasToken(line) && findName(line) == name }
	return editTokenLines(path, func(lines []string) ([]string, error) {
		end := slices.IndexFunc(lines, hasName) + 1
		if end == 0 && name != "" {
			return nil, fmt.Errorf("%s has no token with the name %q", path, name)
		}
		return slices.Concat(lines[:end], slices.DeleteFunc(lines[end:], hasName)), nil
	})
}

func editTokenLines(path string, edit func(lines []string) ([]string, error)) (counts TokenCounts, err error) {
	if err := CheckPrivate(path); err != nil {
		return counts, err
	}
	err = textfile.RunLocked(path, func() error {
		lines, err := readCompleteLines(path)
		if err != nil {
			return err
		}
		counts.Previous = countTokens(lines)
		if lines, err = edit(lines); err != nil {
			return err
		} else if counts.Current = countTokens(lines); counts.Current == 0 {
			return newNoTokenError(path)
		}
		return textfile.Replace(path, []byte(strings.Join(updateLimitComments(lines), "")))
	})
	return counts, err
}

// readCompleteLines returns lines that each have a terminator. It refuses a wrapped or truncated line, which an edit would hide.
func readCompleteLines(path string) ([]string, error) {
	lines, err := readLines(path)
	lineErrors := findIncompleteLines(lines)
	for index, line := range lines {
		if lines[index] = strings.TrimSuffix(line, "\n") + "\n"; lineErrors[index] != nil {
			return nil, fmt.Errorf("%s: line %d %w", path, index+1, lineErrors[index])
		}
	}
	return lines, err
}

func countTokens(lines []string) (count int) {
	for _, line := range lines {
		if hasToken(line) {
			count++
		}
	}
	return count
}
