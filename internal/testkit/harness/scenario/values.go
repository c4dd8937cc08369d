package scenario

import (
	"fmt"
	"regexp"
	"strconv"
	"time"
)

// Duration is a time.Duration in the text form "1.5s".
type Duration struct{ time.Duration }

// UnmarshalText parses the text form.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = time.ParseDuration(string(text))
	return err
}

// MarshalText returns the text form.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// Count is a number of members: a sum of integers, n, f and 2f, such as 3, "f+1" or "n-f".
// The zero value means that the setting is absent.
type Count struct{ expression string }

// FaultBound is the count f.
var FaultBound = Count{"f"}

var (
	countPattern     = regexp.MustCompile(`^(\d{1,4}|\d?[nf])([+-](\d{1,4}|\d?[nf]))*$`)
	countTermPattern = regexp.MustCompile(`([+-]?\d*)([nf]?)`)
)

// UnmarshalText parses the expression.
func (c *Count) UnmarshalText(text []byte) error {
	if !countPattern.Match(text) {
		return fmt.Errorf(`count is %q, expected an integer or a sum such as "f+1", "2f" or "n-f"`, text)
	}
	c.expression = string(text)
	return nil
}

// MarshalText returns the expression.
func (c Count) MarshalText() ([]byte, error) { return []byte(c.expression), nil }

// IsZero reports whether the setting is absent.
func (c Count) IsZero() bool { return c.expression == "" }

// Evaluate returns the count in a group of memberCount members.
func (c Count) Evaluate(memberCount int) int {
	units := map[string]int{"": 1, "n": memberCount, "f": (memberCount - 1) / 3}
	sum := 0
	for _, term := range countTermPattern.FindAllStringSubmatch(c.expression, -1) {
		factor, err := strconv.Atoi(term[1])
		if err != nil && term[2] != "" {
			factor, _ = strconv.Atoi(term[1] + "1") // term[1] is a sign or empty
		}
		sum += factor * units[term[2]]
	}
	return sum
}
