package keyfile

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// A token file has one token a line, which its Rights may follow. A word that starts with # begins a comment, which ends with its line.

// A node accepts a token only if it has these many characters, and these many distinct ones.
const minTokenLength, minDistinctCharacterCount = 16, 6

// Token is one line of a token file.
type Token struct {
	Secret string
	Rights
}

// ReadTokens returns the tokens at path for a client, which sends the first. There is at least one.
func ReadTokens(path string) (secrets []string, err error) {
	tokens, err := readValidTokens(path, validateTokenSyntax)
	if err != nil {
		return nil, err
	}
	for _, token := range tokens {
		secrets = append(secrets, token.Secret)
	}
	return secrets, nil
}

// readAcceptedTokens returns the tokens at path that a node accepts: none unless the file passes
// CheckPrivate, and no weak one. If only some lines are invalid, it returns the other tokens with the error.
func readAcceptedTokens(path string) ([]Token, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() { // Opening a FIFO would block.
		return nil, fmt.Errorf("%s is not a regular file", path)
	}
	if err := CheckPrivate(path); err != nil {
		return nil, err
	}
	return readValidTokens(path, validateTokenStrength)
}

// readLines keeps the line terminators, and takes a lone carriage return for one. A comment would otherwise hide the later lines.
func readLines(path string) ([]string, error) {
	text, err := textfile.Read(path)
	return slices.Collect(strings.Lines(strings.NewReplacer("\r\n", "\r\n", "\r", "\n").Replace(string(text)))), err
}

// readValidTokens returns the tokens that pass validate, and an error for the first line that does not.
// A token on several lines with different rights is invalid on all of them.
func readValidTokens(path string, validate func(token string) error) (tokens []Token, firstError error) {
	lines, err := readLines(path)
	if err != nil {
		return nil, err
	}
	attributesBySecret, isInvalid, lineErrors := map[string]string{}, map[string]bool{}, findIncompleteLines(lines)
	for index, line := range lines {
		if !hasToken(line) {
			continue
		}
		token, err := parseToken(line, validate)
		attributes, err := token.FormatAttributes(), cmp.Or(lineErrors[index], err)
		if previous, isRepeated := attributesBySecret[token.Secret]; isRepeated && err == nil && previous != attributes {
			err = errors.New("repeats an earlier token with other rights, expected one line for each token")
		}
		attributesBySecret[token.Secret], tokens = attributes, append(tokens, token)
		if err != nil {
			isInvalid[token.Secret], firstError = true, cmp.Or(firstError, fmt.Errorf("%s: line %d %w", path, index+1, err))
		}
	}
	tokens = slices.DeleteFunc(tokens, func(token Token) bool { return isInvalid[token.Secret] })
	if len(tokens) == 0 && firstError == nil {
		return nil, newNoTokenError(path)
	}
	return tokens, firstError
}

func newNoTokenError(path string) error {
	return fmt.Errorf("%s has no token, expected one token a line: `quorate token add %s` adds one", path, path)
}

// listWords returns those before the comment of line.
func listWords(line string) []string {
	words := strings.Fields(line)
	if index := slices.IndexFunc(words, func(word string) bool { return word[0] == '#' }); index >= 0 {
		return words[:index]
	}
	return words
}

func hasToken(line string) bool { return len(listWords(line)) > 0 }

// parseToken requires hasToken. It sets Secret even with an error.
func parseToken(line string, validate func(token string) error) (Token, error) {
	words := listWords(line)
	rights, err := parseRights(words[1:])
	return Token{Secret: words[0], Rights: rights}, cmp.Or(err, validate(words[0]))
}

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
