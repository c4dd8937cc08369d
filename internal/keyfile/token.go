package keyfile

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// A token file has one token a line. A word that starts with # begins a comment, which ends with its line.

// A node accepts a token only if it has these many characters, and these many distinct ones.
const minTokenLength, minDistinctCharacterCount = 16, 6

// CreateTokenFile writes one random token to a new private file. It never overwrites a file.
func CreateTokenFile(path string) error {
	return textfile.Create(path, []byte(rand.Text()+"\n"), textfile.PrivateMode)
}

// ReadTokens returns the tokens at path for a client, which sends the first. There is at least one.
func ReadTokens(path string) ([]string, error) {
	tokens, err := readValidTokens(path, validateTokenSyntax)
	if err != nil {
		return nil, err
	}
	return tokens, nil
}

// readAcceptedTokens returns the tokens at path that a node accepts: none unless the file passes
// CheckPrivate, and no weak one. If only some lines are invalid, it returns the other tokens with the error.
func readAcceptedTokens(path string) ([]string, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() { // Opening a FIFO would block.
		return nil, fmt.Errorf("%s is not a regular file", path)
	}
	if err := CheckPrivate(path); err != nil {
		return nil, err
	}
	return readValidTokens(path, validateTokenStrength)
}

// AddToken inserts a random token as the first line at path, and returns the previous token count.
func AddToken(path string) (previousCount int, err error) {
	return editTokenLines(path, func(lines []string) []string { return slices.Insert(lines, 0, rand.Text()+"\n") })
}

// PruneTokens removes each line at path that has a token, except the first, and returns the previous token count.
func PruneTokens(path string) (previousCount int, err error) {
	return editTokenLines(path, func(lines []string) []string {
		end := slices.IndexFunc(lines, hasToken) + 1
		return slices.Concat(lines[:end], slices.DeleteFunc(lines[end:], hasToken))
	})
}

func editTokenLines(path string, edit func(lines []string) []string) (previousCount int, err error) {
	if err := CheckPrivate(path); err != nil {
		return 0, err
	}
	lines, err := readLines(path)
	if err != nil {
		return 0, err
	}
	for _, line := range lines {
		if hasToken(line) {
			previousCount++
		}
	}
	lines = edit(lines)
	if !slices.ContainsFunc(lines, hasToken) {
		return 0, newNoTokenError(path)
	}
	return previousCount, textfile.Replace(path, []byte(strings.Join(lines, "")))
}

// readLines keeps the line terminators.
func readLines(path string) ([]string, error) {
	text, err := textfile.Read(path)
	return slices.Collect(strings.Lines(string(text))), err
}

// readValidTokens returns the tokens that pass validate, and an error for the first line that does not.
func readValidTokens(path string, validate func(token string) error) (tokens []string, firstError error) {
	lines, err := readLines(path)
	if err != nil {
		return nil, err
	}
	for index, line := range lines {
		token := stripComment(line)
		if token == "" {
			continue
		}
		if err := validate(token); err == nil {
			tokens = append(tokens, token)
		} else if firstError == nil {
			firstError = fmt.Errorf("%s: line %d %w", path, index+1, err)
		}
	}
	if len(tokens) == 0 && firstError == nil {
		return nil, newNoTokenError(path)
	}
	return tokens, firstError
}

func newNoTokenError(path string) error {
	return fmt.Errorf("%s has no token, expected one token a line: `quorate token add %s` adds one", path, path)
}

func stripComment(line string) string {
	words := strings.Fields(line)
	if index := slices.IndexFunc(words, func(word string) bool { return word[0] == '#' }); index >= 0 {
		words = words[:index]
	}
	return strings.Join(words, " ")
}

func hasToken(line string) bool { return stripComment(line) != "" }

func validateTokenSyntax(token string) error {
	if strings.ContainsFunc(token, func(character rune) bool { return character <= ' ' || character > '~' }) {
		return errors.New("is not one token of printable ASCII without spaces")
	}
	for _, prefix := range []string{";", "//", "["} {
		if strings.HasPrefix(token, prefix) {
			return fmt.Errorf("starts with %q, expected a token, or a comment that starts with #", prefix)
		}
	}
	return nil
}

func validateTokenStrength(token string) error {
	if err := validateTokenSyntax(token); err != nil {
		return err
	}
	distinctCount := len(slices.Compact(slices.Sorted(slices.Values([]byte(token)))))
	if len(token) < minTokenLength || distinctCount < minDistinctCharacterCount {
		return fmt.Errorf("has a weak token, expected at least %d characters, %d of them distinct: "+
			"delete the line, and add a random token with `quorate token add`", minTokenLength, minDistinctCharacterCount)
	}
	return nil
}
