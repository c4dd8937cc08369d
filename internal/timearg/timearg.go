// Package timearg parses the times that users type on the command line and in URLs.
package timearg

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// Syntax describes the accepted forms, for help texts and errors.
const Syntax = "RFC 3339 with an offset (2027-01-06T15:30:00+01:00), a date (2027-01-06, in UTC), " +
	`"now", or a signed duration from now (-90s, -1h30m, -7d)`

// absoluteForm is a layout, and the duration that a text of that layout without a fraction names.
type absoluteForm struct {
	layout string
	unit   time.Duration
}

var (
	secondForm      = absoluteForm{time.RFC3339, time.Second}
	absoluteForms   = []absoluteForm{secondForm, {"2006-01-02T15:04Z07:00", time.Minute}, {time.DateOnly, 24 * time.Hour}}
	dayCountPattern = regexp.MustCompile(`^([+-]\d{1,4})d$`)
)

// IsRelative reports whether the result of Parse for text depends on its parameter now.
func IsRelative(text string) bool {
	return text == "now" || strings.HasPrefix(text, "-") || strings.HasPrefix(text, "+")
}

// Parse returns the first instant of the result of ParseSpan.
func Parse(text string, now time.Time) (evidence.Time, error) {
	span, err := ParseSpan(text, now)
	return span.Earliest, err
}

// ParseSpan returns the instants that text names in one of the forms of Syntax: a whole day, minute or second, or one
// instant if text is relative or has a fraction. A time of day without an offset is ambiguous, and is an error.
func ParseSpan(text string, now time.Time) (evidence.Interval, error) {
	// RFC 3339 permits a space in place of the T.
	normalized := strings.Replace(text, " ", "T", 1)
	first, last, isValid := parseAbsolute(normalized, absoluteForms...)
	if IsRelative(text) {
		first, isValid = parseRelative(text, now)
		last = first
	}
	if !isValid {
		if _, _, lacksOffset := parseAbsolute(normalized+"Z", absoluteForms...); lacksOffset {
			return evidence.Interval{}, fmt.Errorf("time %q has no offset: append Z for UTC, or an offset such as +01:00", text)
		}
		return evidence.Interval{}, fmt.Errorf("time %q is invalid, expected %s", text, Syntax)
	}
	span := toInterval(first, last)
	if !span.Earliest.ToTime().Equal(first) {
		return evidence.Interval{}, fmt.Errorf("time %q is out of range, expected a year from 1678 to 2261", text)
	}
	return span, nil
}

// ParseRFC3339 is ParseSpan for that one form. It saturates at the limits of evidence.Time.
func ParseRFC3339(text string) (span evidence.Interval, isValid bool) {
	first, last, isValid := parseAbsolute(text, secondForm)
	return toInterval(first, last), isValid
}

// toInterval saturates, as time.Time.Sub does.
func toInterval(first, last time.Time) evidence.Interval {
	epoch := time.Unix(0, 0)
	return evidence.Interval{Earliest: evidence.Time(first.Sub(epoch)), Latest: evidence.Time(last.Sub(epoch))}
}

func parseAbsolute(text string, forms ...absoluteForm) (first, last time.Time, isValid bool) {
	for _, form := range forms {
		// RFC 3339 permits a lowercase t and z.
		parsed, err := time.Parse(form.layout, strings.ToUpper(text))
		if err != nil {
			continue
		}
		if hasFraction := strings.ContainsAny(text, ".,"); hasFraction {
			return parsed, parsed, true
		}
		return parsed, parsed.Add(form.unit - time.Nanosecond), true
	}
	return time.Time{}, time.Time{}, false
}

func parseRelative(text string, now time.Time) (time.Time, bool) {
	if text == "now" {
		return now, true
	}
	unitCount := time.Duration(1)
	if match := dayCountPattern.FindStringSubmatch(text); match != nil {
		text, unitCount = match[1]+"h", 24
	}
	duration, err := time.ParseDuration(text)
	return now.Add(duration * unitCount), err == nil
}
