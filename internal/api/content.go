package api

import (
	"errors"
	"fmt"
	"reflect"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/jsonlimit"
	"github.com/hillcrest-clearing/quorate/internal/terminal"
	"github.com/hillcrest-clearing/quorate/internal/timearg"
)

// limitError is a list or map that is too large. Decoding stops there, since a
// few bytes of JSON for each element would otherwise expand to far more memory.
type limitError string

func (e limitError) Error() string { return string(e) }

var strictOptions = newStrictOptions(nil)

// newStrictOptions adds to the defaults of JSON v2, which reject duplicate names, invalid UTF-8,
// unpaired surrogates, names in another case and trailing data. extra may be nil.
func newStrictOptions(extra *json.Unmarshalers) json.Options {
	return json.JoinOptions(json.RejectUnknownMembers(true), json.WithUnmarshalers(json.JoinUnmarshalers(
		extra, json.UnmarshalFromFunc(limitRefCount), json.UnmarshalFromFunc(decodeHeaders), jsonlimit.RejectMisplacedContainers,
	)))
}

// ParseContent parses and validates one bulletin in the JSON form of a publish request.
func ParseContent(data []byte) (client.Item, error) {
	var form client.ItemJSON
	if err := decodeStrictly(data, &form, strictOptions); err != nil {
		return client.Item{}, err
	}
	return toValidItem(&form)
}

// toValidItem rejects an empty not_after, which is more likely an unset variable than the absence of a deadline.
func toValidItem(form *client.ItemJSON) (item client.Item, err error) {
	if item.Content, err = form.ToContent(); err != nil {
		return item, err
	}
	if form.NotAfter != nil {
		span, isValid := timearg.ParseRFC3339(*form.NotAfter)
		if !isValid {
			return item, fmt.Errorf("not_after is %.100q, expected RFC 3339 with an offset, such as 2027-01-06T14:30:00.5Z", *form.NotAfter)
		}
		item.NotAfter = new(span.Earliest)
	}
	return item, item.Validate()
}

// decodeStrictly returns an error that names the field.
func decodeStrictly(data []byte, value any, options json.Options) error {
	// The longest valid name is that of a header, with six bytes for each escaped one. A small document needs no second pass.
	const maxNameSize, minCheckedSize = 6*evidence.MaxHeadersSize + 2, 1 << 20
	if len(data) >= minCheckedSize {
		if err := jsonlimit.CheckNameSizes(data, maxNameSize); err != nil {
			return fmt.Errorf("a field name is too long: %w", err)
		}
	}
	err := json.Unmarshal(data, value, options)
	if problem, isProblem := errors.AsType[*client.Problem](err); isProblem {
		return problem
	}
	if syntactic, isSyntactic := errors.AsType[*jsontext.SyntacticError](err); isSyntactic {
		return fmt.Errorf("invalid JSON at byte %d, in %s: %w", syntactic.ByteOffset, formatField(syntactic.JSONPointer), syntactic.Err)
	}
	if semantic, isSemantic := errors.AsType[*json.SemanticError](err); isSemantic {
		return describeSemanticError(semantic)
	}
	return err
}

func describeSemanticError(semantic *json.SemanticError) error {
	field := formatField(semantic.JSONPointer)
	if limit, isLimit := errors.AsType[limitError](semantic.Err); isLimit {
		return fmt.Errorf("%s %w", field, limit)
	}
	if errors.Is(semantic.Err, json.ErrUnknownName) {
		return fmt.Errorf("field %s is unknown, expected %s", field, listFieldNames(semantic.GoType))
	}
	actual := map[jsontext.Kind]string{'{': "an object", '[': "an array", '"': "a string", '0': "a number"}[semantic.JSONKind]
	if len(semantic.JSONValue) > 0 {
		actual = terminal.Escape(fmt.Sprintf("%.100s", semantic.JSONValue))
	} else if actual == "" {
		actual = semantic.JSONKind.String()
	}
	expected := map[reflect.Kind]string{
		reflect.String: "a string", reflect.Uint64: "a positive integer", reflect.Slice: "an array",
		reflect.Map: "an object", reflect.Struct: "an object",
	}[semantic.GoType.Kind()]
	return fmt.Errorf("%s is %s, expected %s", field, actual, expected)
}

func listFieldNames(structType reflect.Type) string {
	var names []string
	for _, field := range reflect.VisibleFields(structType) {
		if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); !field.Anonymous {
			names = append(names, name)
		}
	}
	return strings.Join(names, ", ")
}

// formatField turns /bulletins/3/id into bulletins[3].id.
func formatField(pointer jsontext.Pointer) string {
	var path strings.Builder
	for token := range pointer.Tokens() {
		if token != "" && strings.Trim(token, "0123456789") == "" {
			fmt.Fprintf(&path, "[%.100s]", token)
		} else {
			fmt.Fprintf(&path, ".%.100s", token)
		}
	}
	if path.Len() == 0 {
		return "the top-level value"
	}
	return terminal.Escape(strings.TrimPrefix(path.String(), "."))
}

func limitRefCount(decoder *jsontext.Decoder, _ *evidence.Ref) error {
	if _, index := decoder.StackIndex(decoder.StackDepth()); index >= evidence.MaxRefCount {
		return limitError(fmt.Sprintf("exceeds the limit of %d items", evidence.MaxRefCount))
	}
	return errors.ErrUnsupported // Selects the default decoding.
}

// decodeHeaders differs from the default decoding by its size limit, and by rejecting null values.
func decodeHeaders(decoder *jsontext.Decoder, headers *map[string]string) error {
	if decoder.PeekKind() != '{' {
		return errors.ErrUnsupported
	}
	if _, err := decoder.ReadToken(); err != nil {
		return err
	}
	*headers = map[string]string{}
	for size := 0; size <= evidence.MaxHeadersSize; {
		token, err := decoder.ReadToken()
		if err != nil || token.Kind() == '}' {
			return err
		}
		name := token.String()
		if token, err = decoder.ReadToken(); err != nil {
			return err
		}
		if token.Kind() != '"' {
			return &json.SemanticError{JSONPointer: decoder.StackPointer(), JSONKind: token.Kind(), GoType: reflect.TypeFor[string]()}
		}
		value := token.String()
		(*headers)[name] = value
		size += len(name) + len(value)
	}
	return limitError(fmt.Sprintf("exceeds the limit of %d bytes for all header names and values", evidence.MaxHeadersSize))
}
