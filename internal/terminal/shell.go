package terminal

import (
	"regexp"
	"strings"
)

var shellWordPattern = regexp.MustCompile(`^[\w@%+=:,./-]+$`)

// JoinForShell returns text that a POSIX shell splits into words.
func JoinForShell(words []string) string {
	quoted := make([]string, len(words))
	for index, word := range words {
		if !shellWordPattern.MatchString(word) {
			word = "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
		}
		quoted[index] = word
	}
	return strings.Join(quoted, " ")
}
