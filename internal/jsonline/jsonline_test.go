package jsonline

import (
	"bytes"
	"testing"
	"unicode"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
)

func TestMarshalEscapesLineSeparatorsAndControls(t *testing.T) {
	const text = "a\u2028b\u2029\u0085\u007f\u009b\u202e\u061c\x1b € é\\\u2028"
	const expected = `"a\u2028b\u2029\u0085\u007f\u009b\u202e\u061c\u001b € é\\\u2028"` + "\n"
	line, err := Marshal(text)
	if err != nil || string(line) != expected {
		t.Fatalf("Marshal returned %q, %v, expected %q", line, err, expected)
	}
	var decoded string
	if err := json.Unmarshal(line, &decoded); err != nil || decoded != text {
		t.Errorf("the line decodes as %q, %v, expected %q", decoded, err, text)
	}
}

func TestEscapeFindsEachCharacterAlone(t *testing.T) {
	for character := range unicode.MaxRune + 1 {
		prefix := []byte("\u2028")
		text := utf8.AppendRune(bytes.Clone(prefix), character)
		escaped := Escape(bytes.Clone(text), len(prefix))
		if isChanged := !bytes.Equal(escaped, text); isChanged != needsEscape(character) || !bytes.HasPrefix(escaped, prefix) {
			t.Fatalf("Escape(%q) = %q, but needsEscape is %t", text, escaped, needsEscape(character))
		}
	}
}
