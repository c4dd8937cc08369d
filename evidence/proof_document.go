package evidence

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/hillcrest-clearing/quorate/internal/jsonlimit"
)

// MaxDocumentSize bounds a JSON document of evidence.
const MaxDocumentSize = 64 << 20

// ErrUnreadable reports input that is not evidence of any known format, or that cannot be read.
// A verifier's error that wraps none of it, ErrUnknownFormatVersion and ErrOtherBranch means invalid evidence.
var ErrUnreadable = errors.New("unreadable input")

// The values of DocumentHeader.Format.
const (
	FormatProof        = "quorate-proof"
	FormatEquivocation = "quorate-equivocation"
)

// DocumentHeader holds the members that every JSON document of evidence has.
type DocumentHeader struct {
	Format        string `json:"format"`
	FormatVersion int    `json:"format_version"`
	RosterDigest  Digest `json:"roster_digest"`
}

func (r *Roster) newDocumentHeader(format string) DocumentHeader {
	return DocumentHeader{Format: format, FormatVersion: r.computeDocumentVersion(nil), RosterDigest: r.digest}
}

// ReadDocumentFormat returns the "format" of a JSON document of evidence in a known format version.
func ReadDocumentFormat(document []byte) (string, error) {
	if len(document) > MaxDocumentSize {
		return "", fmt.Errorf("%w: document is larger than %d bytes", ErrUnreadable, MaxDocumentSize)
	}
	// Ambiguous JSON is readable but invalid, which decodeDocument reports.
	var members struct {
		Format  valueSpan `json:"format"`
		Version valueSpan `json:"format_version"`
	}
	if err := json.Unmarshal(document, &members, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)); err != nil {
		return "", fmt.Errorf("%w: expected a JSON object in UTF-8: %w", ErrUnreadable, err)
	}
	version := members.Version.getValue(document)
	if len(version) == 0 {
		return "", fmt.Errorf("%w: JSON object has no format_version", ErrUnreadable)
	}
	format, _ := jsontext.AppendUnquote(nil, members.Format.getValue(document)) // Any other value is an empty format.
	if number, _ := strconv.ParseFloat(string(version), 64); number != 1 && number != DocumentVersion && number != MaxDocumentVersion {
		return "", fmt.Errorf("%w: format_version is %.64s, expected an integer from 1 to %d",
			ErrUnknownFormatVersion, version, MaxDocumentVersion)
	}
	return string(format), nil
}

// decodeDocument decodes document into destination. It accepts only what the
// encoder writes, up to whitespace, member order and string escapes: no duplicate, unknown, null or
// missing member, and no empty optional one. So all parsers read the values that are verified.
func decodeDocument(document []byte, expectedFormat string, destination any) error {
	format, err := ReadDocumentFormat(document)
	if err != nil {
		return err
	}
	if format != expectedFormat {
		return fmt.Errorf("format is %.64q, expected %q", format, expectedFormat)
	}
	return decodeStrictly(document, destination)
}

// decodeStrictly decodes document, which anyone may have written, in memory that is a small multiple of its size.
func decodeStrictly(document []byte, destination any) error {
	// The longest token is a body with six bytes for each escaped one.
	if err := jsonlimit.CheckTokenSizes(document, 6*MaxBodySize+2); err != nil {
		return err
	}
	// A valid element of a list is longer than its Go value. The allowance leaves small mistakes to the checks that name them.
	const allowanceSize = 64 << 10
	err := json.Unmarshal(document, destination, json.RejectUnknownMembers(true), json.WithUnmarshalers(json.JoinUnmarshalers(
		jsonlimit.NewMemoryLimit(len(document)+allowanceSize, MaxHeadersSize), jsonlimit.RejectMisplacedContainers,
	)))
	if semantic, isSemantic := errors.AsType[*json.SemanticError](err); isSemantic && errors.Is(err, json.ErrUnknownName) {
		return newUnexpectedMemberError(string(semantic.JSONPointer.Parent()), semantic.JSONPointer.LastToken())
	} else if isSemantic {
		// The library's own text names Go types.
		return fmt.Errorf("%s: unexpected JSON %s: %w",
			semantic.JSONPointer, semantic.JSONKind, cmp.Or(semantic.Err, errors.New("wrong type")))
	} else if err != nil {
		return err
	}
	return requireEncodingOf("", document, destination)
}

func (r *Roster) requireRosterDigest(digest Digest) error {
	if digest != r.digest {
		return fmt.Errorf("the evidence names roster %s, but the given roster has digest %s: "+
			"use the roster that it was signed under", digest, r.digest)
	}
	return nil
}

// requireSameJSON names the first difference between the JSON forms of actual and expected, which are at path.
func requireSameJSON(path string, actual, expected any) error {
	actualText, err := json.Marshal(actual)
	if err != nil {
		return err
	}
	return requireEncodingOf(path, actualText, expected)
}

// requireEncodingOf is requireSameJSON for the valid text of actual.
func requireEncodingOf(path string, actual jsontext.Value, expected any) error {
	expectedText, err := json.Marshal(expected)
	if err != nil {
		return err
	}
	return requireSameValue(path, actual, expectedText)
}

// valueSpan locates a JSON value in the text that it is decoded from, so that a comparison needs neither a copy nor a tree.
type valueSpan struct{ start, end int64 }

func (s *valueSpan) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	value, err := decoder.ReadValue()
	s.start, s.end = decoder.InputOffset()-int64(len(value)), decoder.InputOffset()
	return err
}

func (s valueSpan) getValue(text jsontext.Value) jsontext.Value { return text[s.start:s.end] }

// decodeBoth decodes one level of actual and of expected.
func decodeBoth[T any](actual, expected jsontext.Value) (actualValue, expectedValue T, err error) {
	err = cmp.Or(json.Unmarshal(actual, &actualValue), json.Unmarshal(expected, &expectedValue))
	return actualValue, expectedValue, err
}

func requireSameValue(path string, actual, expected jsontext.Value) error {
	switch kind := actual.Kind(); {
	case kind == 'n':
		return fmt.Errorf("%s is null, expected a value", path)
	case bytes.Equal(actual, expected):
		return nil
	case kind != expected.Kind():
	case kind == '{':
		return requireSameObject(path, actual, expected)
	case kind == '[':
		actualSpans, expectedSpans, err := decodeBoth[[]valueSpan](actual, expected)
		if err != nil || len(actualSpans) == len(expectedSpans) {
			for index := 0; index < len(expectedSpans) && err == nil; index++ {
				elementPath := fmt.Sprintf("%s/%d", path, index)
				err = requireSameValue(elementPath, actualSpans[index].getValue(actual), expectedSpans[index].getValue(expected))
			}
			return err
		}
	default:
		if actualScalar, expectedScalar, err := decodeBoth[any](actual, expected); err != nil || actualScalar == expectedScalar {
			return err
		}
	}
	actual = actual.Clone()
	_ = actual.Compact() // It is valid.
	return fmt.Errorf("%s is %.80s, expected %.80s", path, []byte(actual), []byte(expected))
}

func requireSameObject(path string, actual, expected jsontext.Value) error {
	actualSpans, expectedSpans, err := decodeBoth[map[string]valueSpan](actual, expected)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(actualSpans)) {
		if _, isExpected := expectedSpans[name]; !isExpected {
			return newUnexpectedMemberError(path, name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(expectedSpans)) {
		span, isPresent := actualSpans[name]
		if !isPresent {
			return fmt.Errorf("%s/%s is missing", path, name)
		}
		if err := requireSameValue(path+"/"+name, span.getValue(actual), expectedSpans[name].getValue(expected)); err != nil {
			return err
		}
	}
	return nil
}

func newUnexpectedMemberError(path, name string) error {
	return fmt.Errorf("%s/%.64s is present, expected no such member", path, name)
}
