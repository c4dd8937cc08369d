package evidence

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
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
	var members map[string]jsontext.Value
	if err := json.Unmarshal(document, &members, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)); err != nil {
		return "", fmt.Errorf("%w: expected a JSON object in UTF-8: %w", ErrUnreadable, err)
	}
	version, hasVersion := members["format_version"]
	if !hasVersion {
		return "", fmt.Errorf("%w: JSON object has no format_version", ErrUnreadable)
	}
	format, _ := jsontext.AppendUnquote(nil, members["format"]) // Any other value is an empty format.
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

func decodeStrictly(document []byte, destination any) error {
	err := json.Unmarshal(document, destination)
	if semantic, isSemantic := errors.AsType[*json.SemanticError](err); isSemantic {
		// The library's own text names Go types.
		return fmt.Errorf("%s: unexpected JSON %s: %w",
			semantic.JSONPointer, semantic.JSONKind, cmp.Or(semantic.Err, errors.New("wrong type")))
	} else if err != nil {
		return err
	}
	return requireSameJSON("", jsontext.Value(document), destination)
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
	var trees [2]any
	for index, value := range []any{actual, expected} {
		encoded, err := json.Marshal(value)
		if err != nil {
			return err
		}
		if err := json.Unmarshal(encoded, &trees[index]); err != nil {
			return err
		}
	}
	return requireSameTree(path, trees[0], trees[1])
}

func requireSameTree(path string, actual, expected any) error {
	if actual == nil {
		return fmt.Errorf("%s is null, expected a value", path)
	}
	switch expected := expected.(type) {
	case map[string]any:
		if actual, isObject := actual.(map[string]any); isObject {
			return requireSameObject(path, actual, expected)
		}
	case []any:
		if actual, isArray := actual.([]any); isArray && len(actual) == len(expected) {
			return requireSameArray(path, actual, expected)
		}
	default:
		if actual == expected {
			return nil
		}
	}
	actualText, _ := json.Marshal(actual)
	expectedText, _ := json.Marshal(expected)
	return fmt.Errorf("%s is %.80s, expected %.80s", path, actualText, expectedText)
}

func requireSameObject(path string, actual, expected map[string]any) error {
	for _, name := range slices.Sorted(maps.Keys(actual)) {
		if _, isExpected := expected[name]; !isExpected {
			return fmt.Errorf("%s/%.64s is present, expected no such member", path, name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(expected)) {
		value, isPresent := actual[name]
		if !isPresent {
			return fmt.Errorf("%s/%s is missing", path, name)
		}
		if err := requireSameTree(path+"/"+name, value, expected[name]); err != nil {
			return err
		}
	}
	return nil
}

func requireSameArray(path string, actual, expected []any) error {
	for index := range expected {
		if err := requireSameTree(fmt.Sprintf("%s/%d", path, index), actual[index], expected[index]); err != nil {
			return err
		}
	}
	return nil
}
