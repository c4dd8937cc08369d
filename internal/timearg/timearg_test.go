package timearg

import (
	"strings"
	"testing"
	"time"
)

var testNow = time.Date(2027, 1, 6, 14, 30, 0, 0, time.UTC)

func TestParseAcceptsEachForm(t *testing.T) {
	for text, expected := range map[string]string{
		"2027-01-06T14:30:00.001200000Z": "2027-01-06T14:30:00.001200000Z",
		"2027-01-06T15:30:00+01:00":      "2027-01-06T14:30:00.000000000Z",
		"2027-01-06 09:30:00.5-05:00":    "2027-01-06T14:30:00.500000000Z",
		"2027-01-06t14:30z":              "2027-01-06T14:30:00.000000000Z",
		"2027-01-06":                     "2027-01-06T00:00:00.000000000Z",
		"now":                            "2027-01-06T14:30:00.000000000Z",
		"-1h30m":                         "2027-01-06T13:00:00.000000000Z",
		"+250ms":                         "2027-01-06T14:30:00.250000000Z",
		"-7d":                            "2026-12-30T14:30:00.000000000Z",
	} {
		if actual, err := Parse(text, testNow); err != nil || actual.String() != expected {
			t.Errorf("Parse(%q) = %s, %v, expected %s", text, actual, err, expected)
		}
	}
}

func TestParseSpanCoversTheWholeDayMinuteOrSecond(t *testing.T) {
	for text, expected := range map[string]string{
		"2027-01-06":                "2027-01-06T23:59:59.999999999Z",
		"2027-01-06 14:30Z":         "2027-01-06T14:30:59.999999999Z",
		"2027-01-06T15:30:05+01:00": "2027-01-06T14:30:05.999999999Z",
		"2027-01-06T14:30:05.0Z":    "2027-01-06T14:30:05.000000000Z",
		"-1h":                       "2027-01-06T13:30:00.000000000Z",
	} {
		if span, err := ParseSpan(text, testNow); err != nil || span.Latest.String() != expected {
			t.Errorf("ParseSpan(%q) ends at %s, %v, expected %s", text, span.Latest, err, expected)
		}
	}
}

func TestParseRejectsAmbiguousAndInvalidText(t *testing.T) {
	for text, expected := range map[string]string{
		"2027-01-06T14:30:00":  "has no offset",
		"2027-01-06 14:30":     "has no offset",
		"01/06/2027":           "is invalid",
		"2027-02-30":           "is invalid",
		"1h":                   "signed duration",
		"-1w":                  "is invalid",
		"":                     "is invalid",
		"9999-01-01T00:00:00Z": "out of range",
	} {
		if _, err := Parse(text, testNow); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Parse(%q) returned error %v, expected one with %q", text, err, expected)
		}
	}
}
