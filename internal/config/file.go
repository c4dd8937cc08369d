package config

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/pflag"

	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// loader holds the settings while the defaults, the file and the command line are applied, in that order.
type loader struct {
	Settings
	// flags are bound to Settings. A flag is Changed if the file or the command line set it.
	flags *pflag.FlagSet
	// onlyKeys is nil, or has the only keys of the file that count.
	onlyKeys []string
}

// loadSettings reads the file at path, then applies the flags that were set on commandLine, which may be nil.
// With onlyKeys, it ignores the file's other keys.
func loadSettings(path string, commandLine *pflag.FlagSet, onlyKeys ...string) (*loader, error) {
	l := &loader{flags: pflag.NewFlagSet("settings", pflag.ContinueOnError), onlyKeys: onlyKeys}
	l.bindNodeFlags(l.flags)
	l.bindClientFlags(l.flags)
	text, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("read settings: %w", err)
	}
	if err := l.applyFile(text); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	l.resolveTokenFiles(filepath.Dir(path))
	err = l.resolvePaths(filepath.Dir(path))
	if commandLine != nil {
		commandLine.Visit(func(flag *pflag.Flag) { err = errors.Join(err, l.applyFlag(flag)) })
	}
	l.flags.VisitAll(func(flag *pflag.Flag) { err = errors.Join(err, ValidatePath(formatKey(flag), getPath(flag))) })
	return l, err
}

func (l *loader) applyFile(text []byte) error {
	var document map[string]any
	if err := toml.Unmarshal(text, &document); err != nil {
		if decodeError, found := errors.AsType[*toml.DecodeError](err); found {
			line, _ := decodeError.Position()
			lines := strings.Split(string(text), "\n")
			return fmt.Errorf("line %d, %q: %w; expected each key once, as key = \"text\" or key = number",
				line, strings.TrimSpace(lines[min(line, len(lines))-1]), err)
		}
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(document)) {
		if l.onlyKeys != nil && !slices.Contains(l.onlyKeys, key) {
			continue
		}
		if err := l.applyKey(key, document[key]); err != nil {
			return err
		}
	}
	return nil
}

// expectedValues describes the TOML value for each type of flag.
var expectedValues = map[string]string{
	"string":      "a string",
	"stringArray": `an array of strings, such as ["firm-b=10.0.0.2:7000"]`,
	"duration":    `a duration with a unit, such as "250ms"`,
	"float64":     "a number",
	"uint64":      "a whole number that is not negative",
	"bool":        "true or false",
	"Level":       `"debug", "info", "warn" or "error"`,
}

func (l *loader) applyKey(key string, value any) error {
	flag := l.flags.Lookup(strings.ReplaceAll(key, "_", "-"))
	if flag == nil || formatKey(flag) != key {
		var keys []string
		l.flags.VisitAll(func(flag *pflag.Flag) { keys = append(keys, formatKey(flag)) })
		return fmt.Errorf("unknown key %q, expected one of: %s", key, strings.Join(keys, ", "))
	}
	flagType := flag.Value.Type()
	items, isArray := value.([]any)
	if !isArray || flagType != "stringArray" {
		items = []any{value}
	}
	for _, item := range items {
		_, isString := item.(string)
		expectsString := flagType != "float64" && flagType != "uint64" && flagType != "bool"
		if isString != expectsString || l.flags.Set(flag.Name, fmt.Sprint(item)) != nil {
			return fmt.Errorf("%s is %s, expected %s", key, formatValue(item), expectedValues[flagType])
		}
	}
	return nil
}

func (l *loader) resolvePaths(directory string) (err error) {
	l.flags.VisitAll(func(flag *pflag.Flag) {
		if path := getPath(flag); path != "" && !filepath.IsAbs(path) && !urlPattern.MatchString(path) {
			err = errors.Join(err, flag.Value.Set(filepath.Join(directory, path)))
		}
	})
	return err
}

// getPath returns the value of flag, or "" if it is no path.
func getPath(flag *pflag.Flag) string {
	if _, isPath := flag.Annotations[pathAnnotation]; !isPath {
		return ""
	}
	return flag.Value.String()
}

// urlPattern also matches file:/PATH, and the HOST:/PATH of NFS and rsync.
var urlPattern = regexp.MustCompile(`^[^/]+:/`)

// ValidatePath refuses a URL, which the file system would take for a relative path. name is that of the setting.
func ValidatePath(name, path string) error {
	if urlPattern.MatchString(path) { // The rest of a URL can have a password.
		return fmt.Errorf("%s begins with %q like a URL, expected a local path", name, urlPattern.FindString(path))
	}
	return nil
}

// applyFlag copies a command-line flag if it is a setting. Repeatable flags follow the file's items.
func (l *loader) applyFlag(flag *pflag.Flag) (err error) {
	if l.flags.Lookup(flag.Name) == nil {
		return nil
	}
	values := []string{flag.Value.String()}
	if slice, isRepeatable := flag.Value.(pflag.SliceValue); isRepeatable {
		values = slice.GetSlice()
	}
	for _, value := range values {
		err = errors.Join(err, l.flags.Set(flag.Name, value))
	}
	return err
}

func formatKey(flag *pflag.Flag) string { return strings.ReplaceAll(flag.Name, "-", "_") }

func formatValue(value any) string {
	switch value.(type) {
	case string:
		return fmt.Sprintf("%q", value)
	case []any:
		return "an array"
	case map[string]any:
		return "a table"
	default:
		return fmt.Sprint(value)
	}
}
