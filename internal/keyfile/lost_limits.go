package keyfile

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A token without a limit has all rights, so a line that has lost a part must not count. An edit writes a comment with
// the keys of each name's limits. That outlasts the deletion of the token, and shows that the file ended with a line break.
var limitCommentPattern = regexp.MustCompile(`^# limits of (\S+): (.*)`)

// attributePattern matches the start of an attribute, or of what follows its hyphen.
var attributePattern = regexp.MustCompile(`(?i)^(name|rate|expires|((publish|read)[-_])?topic|(id[-_])?prefix)=`)

// findIncompleteLines returns, by index, an error for each line that is a part of a wrapped or truncated one.
func findIncompleteLines(lines []string) map[int]error {
	errorsByIndex, previous := map[int]error{}, -1
	for index, line := range lines {
		if !hasToken(line) {
			continue
		}
		if attributePattern.MatchString(listWords(line)[0]) {
			errorsByIndex[index] = errors.New("starts with a name or a limit, expected those on the line of their token")
			errorsByIndex[previous] = fmt.Errorf("continues on line %d, expected a token and all its limits on one line", index+1)
		} else if !strings.HasSuffix(line, "\n") && slices.ContainsFunc(lines, limitCommentPattern.MatchString) {
			errorsByIndex[index] = errors.New("has no line break, so it may be truncated: check its limits, and add one")
		}
		previous = index
	}
	return errorsByIndex
}

// listLimitKeys returns the distinct keys of r's attributes, except the name.
func (r *Rights) listLimitKeys() (keys []string) {
	for word := range strings.FieldsSeq(r.FormatAttributes()) {
		if key, _, _ := strings.Cut(word, "="); key != "name" {
			keys = append(keys, key)
		}
	}
	return slices.Compact(keys)
}

// checkDeletedLimits requires that rights, for a name without a token, have each kind of limit that its deleted token had.
func checkDeletedLimits(lines []string, rights *Rights) error {
	for index, line := range lines {
		match := limitCommentPattern.FindStringSubmatch(line)
		if match == nil || match[1] != rights.Name {
			continue
		}
		isSet := func(key string) bool { return slices.Contains(rights.listLimitKeys(), key) }
		if missing := slices.DeleteFunc(strings.Fields(match[2]), isSet); len(missing) > 0 {
			return fmt.Errorf("the deleted token of %s had the limits %q: set those flags again, or delete line %d to lift them",
				rights.Name, missing, index+1)
		}
	}
	return nil
}

// updateLimitComments returns lines with a comment above the newest token of each name that has limits.
// It follows a token on the first line, which clients read.
func updateLimitComments(lines []string) (updated []string) {
	lines = slices.DeleteFunc(slices.Clone(lines), func(line string) bool {
		match := limitCommentPattern.FindStringSubmatch(line)
		return match != nil && slices.ContainsFunc(lines, func(other string) bool { return findName(other) == match[1] })
	})
	hasComment := map[string]bool{"": true}
	for _, line := range lines {
		if updated = append(updated, line); hasComment[findName(line)] {
			continue
		}
		token, _ := parseToken(line, validateTokenSyntax) // An invalid line has no rights.
		if hasComment[findName(line)] = true; len(token.listLimitKeys()) > 0 {
			comment := fmt.Sprintf("# limits of %s: %s\n", token.Name, strings.Join(token.listLimitKeys(), " "))
			updated = slices.Insert(updated, max(len(updated)-1, 1), comment)
		}
	}
	return updated
}
