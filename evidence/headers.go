package evidence

import (
	"bytes"
	"fmt"
	"iter"
	"maps"
	"slices"
	"unicode/utf8"

	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// packedHeaders is the encoding of at least one header, or nil for none:
//
//	header count u16 | headers in ascending byte order of name: name bytes16 | value bytes16
//
// A map of many short headers takes ten times its memory, and each encoding of it needs a sort.
type packedHeaders []byte

// PackHeaders replaces the Headers of a valid c by their encoding. The methods of c give the same results as before.
func (c *Content) PackHeaders() { c.packedHeaders, c.Headers = c.getPackedHeaders(), nil }

// unpackHeaders is the inverse of PackHeaders.
func (c *Content) unpackHeaders() {
	if c.packedHeaders != nil {
		c.Headers, c.packedHeaders = c.getHeaderMap(), nil
	}
}

func (c *Content) getPackedHeaders() packedHeaders {
	if len(c.Headers) == 0 {
		return c.packedHeaders
	}
	const lengthSize = 2
	size := lengthSize
	for name, value := range c.Headers {
		size += 2*lengthSize + len(name) + len(value)
	}
	packed := codec.AppendUint16(make([]byte, 0, size), uint16(len(c.Headers)))
	for _, name := range slices.Sorted(maps.Keys(c.Headers)) {
		packed = codec.AppendBytes16(codec.AppendBytes16(packed, name), c.Headers[name])
	}
	return packed
}

func (c *Content) getHeaderMap() map[string]string {
	if c.packedHeaders == nil {
		return c.Headers
	}
	headers := map[string]string{}
	for name, value := range c.packedHeaders.iterateHeaders() {
		headers[string(name)] = string(value)
	}
	return headers
}

func (c *Content) hasEqualHeaders(other *Content) bool {
	if c.packedHeaders == nil && other.packedHeaders == nil {
		return maps.Equal(c.Headers, other.Headers)
	}
	return bytes.Equal(c.getPackedHeaders(), other.getPackedHeaders())
}

func (c *Content) validateHeaders() error {
	const nameError = "headers has the name %.64q: names must not be empty, and names and values must be UTF-8"
	size := 0
	for name, value := range c.Headers {
		if size += len(name) + len(value); name == "" || !utf8.ValidString(name) || !utf8.ValidString(value) {
			return fmt.Errorf(nameError, name)
		}
	}
	for name, value := range c.packedHeaders.iterateHeaders() {
		if size += len(name) + len(value); !utf8.Valid(name) || !utf8.Valid(value) {
			return fmt.Errorf(nameError, name)
		}
	}
	if size > MaxHeadersSize {
		return fmt.Errorf("headers has %d bytes, limit is %d", size, MaxHeadersSize)
	}
	return nil
}

// iterateHeaders yields each name with its value.
func (h packedHeaders) iterateHeaders() iter.Seq2[[]byte, []byte] {
	return func(yield func(name, value []byte) bool) {
		if h == nil {
			return
		}
		reader := codec.NewReader(h)
		for remaining := reader.ReadUint16(); remaining > 0 && yield(reader.ReadBytes16(), reader.ReadBytes16()); {
			remaining--
		}
	}
}

func appendPackedHeaders(buffer []byte, headers packedHeaders) []byte {
	if headers == nil {
		return codec.AppendUint16(buffer, 0)
	}
	return append(buffer, headers...)
}

// readPackedHeaders checks that the names ascend, so that none is empty. The result aliases the input.
func readPackedHeaders(reader *codec.Reader) packedHeaders {
	input, count := reader.GetRemaining(), reader.ReadUint16()
	var previousName []byte
	for remaining := count; remaining > 0 && reader.Err() == nil; remaining-- {
		name := reader.ReadBytes16()
		if bytes.Compare(name, previousName) <= 0 {
			reader.Failf("header name %.64q does not sort after %.64q", name, previousName)
		}
		previousName = name
		reader.ReadBytes16()
	}
	if count == 0 || reader.Err() != nil {
		return nil
	}
	return slices.Clip(input[:len(input)-len(reader.GetRemaining())])
}
