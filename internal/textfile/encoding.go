package textfile

import (
	"encoding/binary"
	"errors"
	"io"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ErrInvalidUTF16 is the error of a reader from NewReader, after the text that precedes the invalid code unit.
var ErrInvalidUTF16 = errors.New("invalid UTF-16: the text has an unpaired surrogate or half a code unit")

var orderByMark = map[string]binary.ByteOrder{"\xff\xfe": binary.LittleEndian, "\xfe\xff": binary.BigEndian}

// NewReader returns input as UTF-8 with no byte order mark. A UTF-16 byte order mark selects that encoding.
func NewReader(input io.Reader) io.Reader {
	return transform.NewReader(transform.NewReader(input, &utf16Validator{}), unicode.BOMOverride(transform.Nop))
}

// utf16Validator copies its input, and fails where the decoder of x/text would substitute U+FFFD.
type utf16Validator struct {
	hasStarted bool
	// order is nil unless the input starts with a UTF-16 byte order mark.
	order binary.ByteOrder
}

func (v *utf16Validator) Reset() { *v = utf16Validator{} }

func (v *utf16Validator) Transform(destination, source []byte, isAtEOF bool) (writtenSize, readSize int, err error) {
	if !v.hasStarted && len(source) < 2 && !isAtEOF {
		return 0, 0, transform.ErrShortSrc
	} else if !v.hasStarted {
		v.hasStarted, v.order = true, orderByMark[string(source[:min(2, len(source))])]
	}
	validSize := len(source)
	if v.order != nil {
		validSize, err = v.measureValidPrefix(source)
	}
	if size := copy(destination, source[:validSize]); size < validSize {
		return 0, 0, transform.ErrShortDst
	} else if err != nil && isAtEOF {
		err = ErrInvalidUTF16
	}
	return validSize, validSize, err
}

// measureValidPrefix returns transform.ErrShortSrc if source ends inside a character.
func (v *utf16Validator) measureValidPrefix(source []byte) (size int, err error) {
	for rest := source; len(rest) > 0; rest = source[size:] {
		switch {
		case len(rest) >= 2 && !utf16.IsSurrogate(rune(v.order.Uint16(rest))):
			size += 2
		case len(rest) < 4:
			return size, transform.ErrShortSrc
		case utf16.DecodeRune(rune(v.order.Uint16(rest)), rune(v.order.Uint16(rest[2:]))) == utf8.RuneError:
			return size, ErrInvalidUTF16
		default:
			size += 4
		}
	}
	return size, nil
}
