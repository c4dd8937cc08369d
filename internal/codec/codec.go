// Package codec reads and writes the big-endian fields that all of quorate's
// binary formats consist of.
package codec

import (
	"encoding/binary"
	"fmt"
)

// Reader consumes fields from a byte slice. After the first error every read
// returns a zero value, so a parser checks the error once, with Finish.
type Reader struct {
	data []byte
	err  error
}

// NewReader returns a Reader of data. The slices that it returns alias data.
func NewReader(data []byte) *Reader { return &Reader{data: data} }

// Failf records a parse error, unless there is one already.
func (r *Reader) Failf(format string, arguments ...any) {
	if r.err == nil {
		r.err = fmt.Errorf(format, arguments...)
		r.data = nil
	}
}

// Err returns the first parse error.
func (r *Reader) Err() error { return r.err }

// Finish returns the first parse error, or an error if input remains.
func (r *Reader) Finish() error {
	if len(r.data) > 0 {
		r.Failf("%d trailing bytes", len(r.data))
	}
	return r.err
}

// GetRemaining returns the unread input without consuming it.
func (r *Reader) GetRemaining() []byte { return r.data }

// ReadBytes reads size bytes. It returns nil on error.
func (r *Reader) ReadBytes(size int) []byte {
	if size < 0 || size > len(r.data) {
		r.Failf("truncated input: field has %d bytes, %d remain", size, len(r.data))
		return nil
	}
	field := r.data[:size:size]
	r.data = r.data[size:]
	return field
}

// ReadInto fills destination.
func (r *Reader) ReadInto(destination []byte) { copy(destination, r.ReadBytes(len(destination))) }

// zeroInteger is the input of an integer after an error.
var zeroInteger [8]byte

// readInteger returns at least size bytes.
func (r *Reader) readInteger(size int) []byte {
	if field := r.ReadBytes(size); field != nil {
		return field
	}
	return zeroInteger[:]
}

// ReadUint8 reads one byte.
func (r *Reader) ReadUint8() uint8 { return r.readInteger(1)[0] }

// ReadUint16 reads two bytes.
func (r *Reader) ReadUint16() uint16 { return binary.BigEndian.Uint16(r.readInteger(2)) }

// ReadUint32 reads four bytes.
func (r *Reader) ReadUint32() uint32 { return binary.BigEndian.Uint32(r.readInteger(4)) }

// ReadUint64 reads eight bytes.
func (r *Reader) ReadUint64() uint64 { return binary.BigEndian.Uint64(r.readInteger(8)) }

// ReadUvarint reads the shortest encoding of a value in groups of 7 bits, least significant first.
func (r *Reader) ReadUvarint() uint64 {
	value, size := binary.Uvarint(r.data)
	if size <= 0 || size > 1 && r.data[size-1] == 0 {
		r.Failf("variable-length integer is truncated, exceeds 64 bits or is not in its shortest form")
		return 0
	}
	r.data = r.data[size:]
	return value
}

// ReadBool reads one byte that must be 0 or 1.
func (r *Reader) ReadBool() bool {
	value := r.ReadUint8()
	if value > 1 {
		r.Failf("boolean is %d, expected 0 or 1", value)
	}
	return value == 1
}

// ReadBytes8 reads a field with a one-byte length prefix.
func (r *Reader) ReadBytes8() []byte { return r.ReadBytes(int(r.ReadUint8())) }

// ReadBytes16 reads a field with a two-byte length prefix.
func (r *Reader) ReadBytes16() []byte { return r.ReadBytes(int(r.ReadUint16())) }

// ReadBytes32 reads a field with a four-byte length prefix.
func (r *Reader) ReadBytes32() []byte { return r.ReadBytes(int(r.ReadUint32())) }

// ReadList reads a four-byte count of at most maxCount, then that many elements.
// It stops at the first error, so memory use follows the input size and not the count.
func ReadList[T any](r *Reader, name string, maxCount int, readElement func() T) []T {
	count := int(r.ReadUint32())
	if count < 0 || count > maxCount {
		r.Failf("%s count is %d, limit is %d", name, count, maxCount)
	}
	if count == 0 || r.err != nil {
		return nil
	}
	elements := make([]T, 0, min(count, len(r.data), 64))
	for range count {
		element := readElement()
		if r.err != nil {
			return nil
		}
		elements = append(elements, element)
	}
	return elements
}

// AppendList appends the encoding that ReadList reads.
func AppendList[T any](buffer []byte, elements []T, appendElement func([]byte, T) []byte) []byte {
	buffer = AppendUint32(buffer, uint32(len(elements)))
	for _, element := range elements {
		buffer = appendElement(buffer, element)
	}
	return buffer
}

// AppendUint16 appends two bytes.
func AppendUint16(buffer []byte, value uint16) []byte {
	return binary.BigEndian.AppendUint16(buffer, value)
}

// AppendUint32 appends four bytes.
func AppendUint32(buffer []byte, value uint32) []byte {
	return binary.BigEndian.AppendUint32(buffer, value)
}

// AppendUint64 appends eight bytes.
func AppendUint64(buffer []byte, value uint64) []byte {
	return binary.BigEndian.AppendUint64(buffer, value)
}

// AppendUvarint appends the encoding that ReadUvarint reads.
func AppendUvarint(buffer []byte, value uint64) []byte { return binary.AppendUvarint(buffer, value) }

// AppendBool appends 0 or 1.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// AppendBytes8 appends a one-byte length and field. The caller has checked the length.
func AppendBytes8[T ~string | ~[]byte](buffer []byte, field T) []byte {
	return append(append(buffer, uint8(len(field))), field...)
}

// AppendBytes16 appends a two-byte length and field. The caller has checked the length.
func AppendBytes16[T ~string | ~[]byte](buffer []byte, field T) []byte {
	return append(AppendUint16(buffer, uint16(len(field))), field...)
}

// AppendBytes32 appends a four-byte length and field.
func AppendBytes32[T ~string | ~[]byte](buffer []byte, field T) []byte {
	return append(AppendUint32(buffer, uint32(len(field))), field...)
}
