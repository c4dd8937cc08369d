// Package jsonline encodes JSON that is one line for every reader, and is safe to print to a terminal.
//
// JSON requires escapes only below U+0020. But Node.js and Python also end a line at U+0085, U+2028 or U+2029, and
// terminals obey the other C1 controls and the bidirectional controls. The decoded values do not change.
package jsonline

import (
	"bytes"
	"encoding/hex"
	"io"
	"slices"
	"unicode"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
)

// leadingBytes has the first byte, in UTF-8, of each character that needsEscape selects.
var leadingBytes = []byte{0x7f, 0xc2, 0xd8, 0xe2}

func needsEscape(character rune) bool {
	return character >= 0x7f && unicode.In(character, unicode.Cc, unicode.Zl, unicode.Zp, unicode.Bidi_Control)
}

// escapeSizes has, for each byte, the most that the escape of a character that starts with it adds.
var escapeSizes = func() (sizes [256]uint8) {
	for control := range ' ' {
		sizes[control] = 5
	}
	for _, short := range []byte("\"\\\b\f\n\r\t") {
		sizes[short] = 1
	}
	for _, leading := range leadingBytes {
		sizes[leading] = 5
	}
	return sizes
}()

// ComputeMaxEscapeSize bounds the number of bytes that escapes add to text, which is valid UTF-8, in a JSON string.
func ComputeMaxEscapeSize(text []byte) (size int) {
	for _, value := range text {
		size += int(escapeSizes[value])
	}
	return size
}

// Marshal returns the deterministic encoding of value, with a newline.
func Marshal(value any, options ...json.Options) ([]byte, error) {
	line, err := json.Marshal(value, append(options, json.Deterministic(true))...)
	if err != nil {
		return nil, err
	}
	return append(Escape(line, 0), '\n'), nil
}

// MarshalWrite writes the result of Marshal to output, without holding all of it.
func MarshalWrite(output io.Writer, value any, options ...json.Options) error {
	err := json.MarshalWrite(&escapingWriter{output: output}, value, append(options, json.Deterministic(true))...)
	if err == nil {
		_, err = output.Write([]byte{'\n'})
	}
	return err
}

// escapingWriter applies Escape to each write. An encoder writes whole tokens, so no character spans two.
type escapingWriter struct {
	output io.Writer
	buffer []byte
}

func (w *escapingWriter) Write(text []byte) (int, error) {
	w.buffer = Escape(append(w.buffer[:0], text...), 0)
	if _, err := w.output.Write(w.buffer); err != nil {
		return 0, err
	}
	return len(text), nil
}

// Escape returns buffer with the escapes applied to the JSON text in buffer[start:]. It may overwrite that text.
func Escape(buffer []byte, start int) []byte {
	// IndexByte is several times faster than decoding, and most text has none of these bytes.
	if !slices.ContainsFunc(leadingBytes, func(leading byte) bool { return bytes.IndexByte(buffer[start:], leading) >= 0 }) {
		return buffer
	}
	index := bytes.IndexFunc(buffer[start:], needsEscape)
	if index < 0 {
		return buffer
	}
	text, buffer := bytes.Clone(buffer[start:]), buffer[:start]
	for ; index >= 0; index = bytes.IndexFunc(text, needsEscape) {
		character, size := utf8.DecodeRune(text[index:])
		buffer = append(append(buffer, text[:index]...), '\\', 'u')
		buffer, text = hex.AppendEncode(buffer, []byte{byte(character >> 8), byte(character)}), text[index+size:]
	}
	return append(buffer, text...)
}
