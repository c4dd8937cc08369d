package evidence

import (
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	vectorbase64 "github.com/segmentio/asm/base64"

	"github.com/hillcrest-clearing/quorate/internal/jsonline"
)

var strictBase64 = base64.StdEncoding.Strict()

// ContentJSON is the JSON form of Content. Exactly one of Body and BodyBase64 is set.
type ContentJSON struct {
	ID      string            `json:"id,omitempty"`
	Topic   string            `json:"topic,omitempty"`
	Headers map[string]string `json:"headers,omitempty"`
	Refs    []Ref             `json:"refs,omitempty"`
	Body    *string           `json:"body,omitzero"`
	// BodyBase64 uses the standard alphabet, with padding.
	BodyBase64 *string `json:"body_base64,omitzero"`
}

// NewContentJSON returns the JSON form of content. It sets Body if the body is UTF-8.
func NewContentJSON(content *Content) ContentJSON {
	form := ContentJSON{ID: content.ID, Topic: content.Topic, Headers: content.getHeaderMap(), Refs: content.Refs}
	if utf8.Valid(content.Body) {
		form.Body = new(string(content.Body))
	} else {
		form.BodyBase64 = new(base64.StdEncoding.EncodeToString(content.Body))
	}
	return form
}

// ToContent decodes the body. It does not check the limits: see Content.Validate.
func (c *ContentJSON) ToContent() (Content, error) {
	content := Content{ID: c.ID, Topic: c.Topic, Headers: c.Headers, Refs: c.Refs}
	switch {
	case c.Body == nil && c.BodyBase64 == nil:
		return Content{}, errors.New("body is missing: set body to text, or body_base64 to other bytes")
	case c.Body != nil && c.BodyBase64 != nil:
		return Content{}, errors.New("body and body_base64 are both set, expected only one")
	case c.Body != nil:
		content.Body = []byte(*c.Body)
	default:
		// The decoder skips line breaks, which the length reveals.
		body, err := strictBase64.DecodeString(*c.BodyBase64)
		if err != nil || len(*c.BodyBase64) != base64.StdEncoding.EncodedLen(len(body)) {
			return Content{}, fmt.Errorf(
				"body_base64 %.64q is not base64 with the standard alphabet, padding and no line break", *c.BodyBase64)
		}
		content.Body = body
	}
	return content, nil
}

// RecordJSON is the JSON form of Record. Embed it to decode a record together with other members.
type RecordJSON struct {
	Sender   string `json:"sender"`
	Sequence uint64 `json:"sequence"`
	ContentJSON
	Interval Interval `json:"interval"`
	Digest   Digest   `json:"digest"`
}

// NewRecordJSON returns the JSON form of record.
func NewRecordJSON(record *Record) RecordJSON {
	return RecordJSON{
		Sender: record.Sender, Sequence: record.Sequence, ContentJSON: NewContentJSON(&record.Content),
		Interval: record.Interval, Digest: record.Digest,
	}
}

// ToRecord decodes the body. It does not verify the digest.
func (r *RecordJSON) ToRecord() (Record, error) {
	content, err := r.ToContent()
	return Record{Sender: r.Sender, Sequence: r.Sequence, Content: content, Interval: r.Interval, Digest: r.Digest}, err
}

// UnmarshalJSON decodes a record and ignores unknown members, such as the node-local "cursor".
func (r *Record) UnmarshalJSON(data []byte) (err error) {
	var form RecordJSON
	if err = json.Unmarshal(data, &form); err == nil {
		*r, err = form.ToRecord()
	}
	return err
}

// MarshalJSON returns the object that AppendJSONMembers fills.
func (r Record) MarshalJSON() ([]byte, error) {
	buffer := append(make([]byte, 0, 320+len(r.Body)), '{')
	return append(r.AppendJSONMembers(buffer), '}'), nil
}

// AppendJSONMembers appends the members of RecordJSON without braces and without reflection.
// It is on the path of every publish response and stream line. r.Content must be valid.
func (r *Record) AppendJSONMembers(buffer []byte) []byte {
	buffer = appendRefMembers(buffer, Ref{Sender: r.Sender, Sequence: r.Sequence})
	buffer = r.appendMetadataMembers(buffer)
	if utf8.Valid(r.Body) {
		buffer = appendJSONString(append(buffer, `,"body":`...), r.Body)
	} else {
		buffer = append(appendBase64(append(buffer, `,"body_base64":"`...), r.Body), '"')
	}
	buffer, _ = r.Interval.Earliest.AppendText(append(buffer, `,"interval":{"earliest":"`...))
	buffer, _ = r.Interval.Latest.AppendText(append(buffer, `","latest":"`...))
	return append(hex.AppendEncode(append(buffer, `"},"digest":"`...), r.Digest[:]), '"')
}

// appendBase64 is base64.StdEncoding.AppendEncode with vector instructions.
func appendBase64(buffer, data []byte) []byte {
	start, size := len(buffer), base64.StdEncoding.EncodedLen(len(data))
	buffer = slices.Grow(buffer, size)[:start+size]
	vectorbase64.StdEncoding.Encode(buffer[start:], data)
	return buffer
}

// appendMetadataMembers appends each optional member that is not empty, after a comma.
func (c *Content) appendMetadataMembers(buffer []byte) []byte {
	if c.ID != "" {
		buffer = appendJSONString(append(buffer, `,"id":`...), c.ID)
	}
	if c.Topic != "" {
		buffer = appendJSONString(append(buffer, `,"topic":`...), c.Topic)
	}
	if headers := c.getPackedHeaders(); headers != nil {
		buffer = append(buffer, `,"headers":{`...)
		for name, value := range headers.iterateHeaders() {
			buffer = append(appendJSONString(append(appendJSONString(buffer, name), ':'), value), ',')
		}
		buffer[len(buffer)-1] = '}'
	}
	if len(c.Refs) > 0 {
		buffer = append(buffer, `,"refs":[`...)
		for _, ref := range c.Refs {
			buffer = append(appendRefMembers(append(buffer, '{'), ref), "},"...)
		}
		buffer[len(buffer)-1] = ']'
	}
	return buffer
}

func appendRefMembers(buffer []byte, ref Ref) []byte {
	buffer = appendJSONString(append(buffer, `"sender":`...), ref.Sender)
	return strconv.AppendUint(append(buffer, `,"sequence":`...), ref.Sequence, 10)
}

// appendJSONString appends text as a JSON string. AppendQuote fails only on invalid UTF-8, which callers exclude.
func appendJSONString[T ~string | ~[]byte](buffer []byte, text T) []byte {
	quoted, _ := jsontext.AppendQuote(buffer, text)
	return jsonline.Escape(quoted, len(buffer))
}
