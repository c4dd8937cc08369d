// Package jsonlimit keeps malformed JSON from taking far more memory than its size.
package jsonlimit

import (
	"bytes"
	"encoding"
	"errors"
	"fmt"
	"reflect"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// RejectMisplacedContainers refuses an object or array at its first byte where a string, number or boolean is expected.
// The default decoding reads the whole value first, and indexes all its names to find duplicates.
var RejectMisplacedContainers = json.UnmarshalFromFunc(func(decoder *jsontext.Decoder, destination any) error {
	if kind := decoder.PeekKind(); (kind == '{' || kind == '[') && isScalar(destination) {
		return &json.SemanticError{JSONKind: kind}
	}
	return errors.ErrUnsupported // Selects the default decoding.
})

func isScalar(destination any) bool {
	_, isText := destination.(encoding.TextUnmarshaler)
	switch reflect.TypeOf(destination).Elem().Kind() {
	case reflect.Struct, reflect.Map, reflect.Slice, reflect.Array, reflect.Pointer, reflect.Interface:
		return isText
	default:
		return true
	}
}

// NewElementLimit returns the unmarshalers for one document, whose arrays may have maxElementCount elements in total.
func NewElementLimit(maxElementCount int) *json.Unmarshalers {
	elementCount := 0
	return json.UnmarshalFromFunc(func(decoder *jsontext.Decoder, _ any) error {
		if kind, _ := decoder.StackIndex(decoder.StackDepth()); kind == '[' {
			if elementCount++; elementCount > maxElementCount {
				return fmt.Errorf("the lists have more than %d elements, which is the limit for a document of this size", maxElementCount)
			}
		}
		return errors.ErrUnsupported
	})
}

// NewMemoryLimit returns the unmarshalers for one document. The Go values of its arrays' elements may take maxSize bytes in total,
// and each of its objects may have maxMemberCount members.
func NewMemoryLimit(maxSize, maxMemberCount int) *json.Unmarshalers {
	size := 0
	return json.UnmarshalFromFunc(func(decoder *jsontext.Decoder, destination any) error {
		switch kind, tokenCount := decoder.StackIndex(decoder.StackDepth()); {
		case kind == '{' && tokenCount/2 > int64(maxMemberCount):
			return fmt.Errorf("the object has more than %d members", maxMemberCount)
		case kind == '[':
			if size += int(reflect.TypeOf(destination).Elem().Size()); size > maxSize {
				return errors.New("the lists have more elements than a valid document of this size")
			}
		}
		return errors.ErrUnsupported
	})
}

// CheckTokenSizes refuses a name, string or number of more than maxSize bytes, which an error message could otherwise quote.
// It leaves invalid JSON to the decoding, which stops no later.
func CheckTokenSizes(data []byte, maxSize int) error { return checkSizes(data, maxSize, false) }

// CheckNameSizes is CheckTokenSizes for the names of members only. The error of a decoding has several copies of a name.
func CheckNameSizes(data []byte, maxSize int) error { return checkSizes(data, maxSize, true) }

func checkSizes(data []byte, maxSize int, isNamesOnly bool) error {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(data), jsontext.AllowDuplicateNames(true))
	for {
		var value jsontext.Value
		var err error
		if kind := decoder.PeekKind(); kind == '"' || kind == '0' {
			value, err = decoder.ReadValue()
		} else {
			_, err = decoder.ReadToken()
		}
		if err != nil {
			return nil
		} else if len(value) <= maxSize {
			continue
		} else if kind, tokenCount := decoder.StackIndex(decoder.StackDepth()); !isNamesOnly || kind == '{' && tokenCount%2 == 1 {
			return fmt.Errorf("the token that ends at byte %d has %d bytes, limit is %d", decoder.InputOffset(), len(value), maxSize)
		}
	}
}
