package evidence

import (
	"bytes"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// Limits of one bulletin's content.
const (
	MaxBodySize    = 256 << 10
	MaxLabelSize   = 128     // of the id, and of the topic
	MaxHeadersSize = 4 << 10 // sum of the sizes of all names and values
	MaxRefCount    = 16
)

// Ref names another bulletin.
type Ref struct {
	Sender   string `json:"sender"`
	Sequence uint64 `json:"sequence"`
}

// Content is what a publisher supplies. An empty field is the same as an absent one.
type Content struct {
	ID      string
	Topic   string
	Headers map[string]string
	Refs    []Ref
	Body    []byte
	// packedHeaders stands for Headers, which is then nil. Only PackHeaders and ScanPackedPayload leave it set.
	packedHeaders packedHeaders
}

// Validate checks the limits of c. The error names the field.
func (c *Content) Validate() error {
	if len(c.Body) > MaxBodySize {
		return fmt.Errorf("body has %d bytes, limit is %d", len(c.Body), MaxBodySize)
	}
	if err := validateText("id", c.ID, MaxLabelSize); err != nil {
		return err
	}
	if err := validateText("topic", c.Topic, MaxLabelSize); err != nil {
		return err
	}
	if err := c.validateHeaders(); err != nil {
		return err
	}
	if len(c.Refs) > MaxRefCount {
		return fmt.Errorf("refs has %d items, limit is %d", len(c.Refs), MaxRefCount)
	}
	for index, ref := range c.Refs {
		if !memberNamePattern.MatchString(ref.Sender) {
			return fmt.Errorf("refs[%d].sender %.64q is not a member name", index, ref.Sender)
		}
		if ref.Sequence == 0 || ref.Sequence > MaxSequence {
			return fmt.Errorf("refs[%d].sequence is %d, expected 1 to %d", index, ref.Sequence, uint64(MaxSequence))
		}
	}
	return nil
}

func validateText(field, text string, maxSize int) error {
	if len(text) > maxSize {
		return fmt.Errorf("%s has %d bytes, limit is %d", field, len(text), maxSize)
	}
	if !utf8.ValidString(text) {
		return fmt.Errorf("%s %q is not UTF-8", field, text)
	}
	return nil
}

// Equal reports whether c and other have the same fields.
func (c *Content) Equal(other *Content) bool {
	return c.ID == other.ID && c.Topic == other.Topic && bytes.Equal(c.Body, other.Body) &&
		c.hasEqualHeaders(other) && slices.Equal(c.Refs, other.Refs)
}

// appendMetadata appends every field but the body:
//
//	id bytes8 | topic bytes8 | packedHeaders
//	ref count u8 | refs: sender name bytes8 | sequence u64
func (c *Content) appendMetadata(buffer []byte) []byte {
	buffer = codec.AppendBytes8(codec.AppendBytes8(buffer, c.ID), c.Topic)
	buffer = append(appendPackedHeaders(buffer, c.getPackedHeaders()), uint8(len(c.Refs)))
	for _, ref := range c.Refs {
		buffer = codec.AppendUint64(codec.AppendBytes8(buffer, ref.Sender), ref.Sequence)
	}
	return buffer
}

// readMetadata reads the encoding of appendMetadata, and leaves the headers packed. The caller validates the result.
func readMetadata(reader *codec.Reader) Content {
	content := Content{ID: string(reader.ReadBytes8()), Topic: string(reader.ReadBytes8()), packedHeaders: readPackedHeaders(reader)}
	for remaining := reader.ReadUint8(); remaining > 0 && reader.Err() == nil; remaining-- {
		content.Refs = append(content.Refs, Ref{Sender: string(reader.ReadBytes8()), Sequence: reader.ReadUint64()})
	}
	return content
}
