package textfile

import (
	"encoding/binary"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"unicode/utf16"
)

func TestUTF16IsNeverRepaired(t *testing.T) {
	text := strings.Repeat("a\U0001F600\uFFFD", 3000)
	for _, order := range []binary.AppendByteOrder{binary.LittleEndian, binary.BigEndian} {
		encodeUnits := func(units ...uint16) (data []byte) {
			for _, unit := range units {
				data = order.AppendUint16(data, unit)
			}
			return data
		}
		prefix := string(encodeUnits(utf16.Encode([]rune("\uFEFF" + text))...))
		for suffix, expected := range map[string]error{
			"": nil, "x": ErrInvalidUTF16, string(encodeUnits(0xd83d)): ErrInvalidUTF16,
			string(encodeUnits(0xd83d, 'a', 'b')): ErrInvalidUTF16, string(encodeUnits(0xde00, 0xd83d)): ErrInvalidUTF16,
		} {
			data := prefix + suffix
			for _, input := range []io.Reader{strings.NewReader(data), iotest.OneByteReader(strings.NewReader(data))} {
				if actual, err := io.ReadAll(NewReader(input)); string(actual) != text || !errors.Is(err, expected) {
					t.Errorf("%v, suffix %q: %d bytes and %v, expected %d and %v", order, suffix, len(actual), err, len(text), expected)
				}
			}
		}
	}
}
