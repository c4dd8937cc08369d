// Package terminal formats text for a terminal, and makes untrusted text safe to print.
package terminal

import (
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"
)

// Escape returns text on one line, with Go escape sequences in place of control characters,
// format characters (such as direction overrides) and invalid bytes. A backslash is doubled,
// so that different texts have different results.
func Escape(text string) string { return escapeText(text, true) }

// EscapeControls is Escape for a message that may already have escape sequences: it keeps each backslash.
func EscapeControls(text string) string { return escapeText(text, false) }

func escapeText(text string, escapesBackslash bool) string {
	var escaped strings.Builder
	escaped.Grow(len(text))
	for len(text) > 0 {
		if size := measurePlainPrefix(text); size > 0 {
			escaped.WriteString(text[:size])
			text = text[size:]
			continue
		}
		character, size := utf8.DecodeRuneInString(text)
		switch {
		case character == utf8.RuneError && size == 1:
			fmt.Fprintf(&escaped, `\x%02x`, text[0])
		case (character != '\\' || !escapesBackslash) && strconv.IsGraphic(character):
			escaped.WriteString(text[:size])
		default:
			escaped.WriteString(strings.Trim(strconv.QuoteRuneToGraphic(character), "'"))
		}
		text = text[size:]
	}
	return escaped.String()
}

// measurePlainPrefix returns the length of the printable ASCII, without a backslash, that starts text.
func measurePlainPrefix(text string) (size int) {
	for size < len(text) && ' ' <= text[size] && text[size] <= '~' && text[size] != '\\' {
		size++
	}
	return size
}
