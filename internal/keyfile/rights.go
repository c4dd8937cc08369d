package keyfile

import (
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// maxRate keeps the cost of one bulletin at 1 ns or more.
const maxRate = int64(time.Second)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// Rights are the attributes that follow a token on its line, as KEY=VALUE words with percent-encoded values.
// The zero value has no name and no limit.
type Rights struct {
	// Name is shared by the successive tokens of one client. Every limit requires it.
	Name          string
	PublishTopics Prefixes
	ReadTopics    Prefixes
	IDPrefix      string
	// Rate is in published bulletins a second.
	Rate    int64
	Expires time.Time
}

// Prefixes selects the texts that start with one of its elements, or all texts if it has none.
type Prefixes []string

// MatchText reports whether p selects text.
func (p Prefixes) MatchText(text string) bool {
	return len(p) == 0 || slices.ContainsFunc(p, func(prefix string) bool { return strings.HasPrefix(text, prefix) })
}

// CheckTopic returns why r may not publish topic, or nil.
func (r *Rights) CheckTopic(topic string) error {
	if !r.PublishTopics.MatchText(topic) {
		return fmt.Errorf("may publish only topics that start with one of %q, and topic is %q", r.PublishTopics, topic)
	} else if !r.ReadTopics.MatchText(topic) { // The result for a known id would confirm a guess of that record's content.
		return fmt.Errorf("may publish only topics that it may read, which start with one of %q, and topic is %q", r.ReadTopics, topic)
	}
	return nil
}

// CheckID returns why r may not publish a bulletin with id, or nil.
func (r *Rights) CheckID(id string) error {
	if id != "" && !strings.HasPrefix(id, r.IDPrefix) {
		return fmt.Errorf("may use only ids that start with %q, and id is %q", r.IDPrefix, id)
	}
	return nil
}

// HasScope reports whether r limits the topics or the ids.
func (r *Rights) HasScope() bool {
	return len(r.PublishTopics) > 0 || len(r.ReadTopics) > 0 || r.IDPrefix != ""
}

// HasExpired reports whether the host clock has reached r.Expires.
func (r *Rights) HasExpired() bool { return !r.Expires.IsZero() && !time.Now().Before(r.Expires) }

// FormatAttributes returns the words of r in a token file.
func (r *Rights) FormatAttributes() string {
	var words []string
	addWords := func(key string, values ...string) {
		for _, value := range values {
			words = append(words, key+"="+strings.ReplaceAll(url.PathEscape(value), "%2F", "/"))
		}
	}
	if r.Name != "" {
		addWords("name", r.Name)
	}
	addWords("publish-topic", r.PublishTopics...)
	addWords("read-topic", r.ReadTopics...)
	if r.IDPrefix != "" {
		addWords("id-prefix", r.IDPrefix)
	}
	if r.Rate != 0 {
		addWords("rate", strconv.FormatInt(r.Rate, 10))
	}
	if !r.Expires.IsZero() {
		addWords("expires", r.Expires.UTC().Format(time.RFC3339Nano))
	}
	return strings.Join(words, " ")
}

// parseRights quotes no word in an error, since a misplaced token would reach the log.
func parseRights(words []string) (rights Rights, err error) {
	isSet := map[string]bool{}
	for _, word := range words {
		key, encoded, _ := strings.Cut(word, "=")
		value, _ := url.PathUnescape(encoded) // An invalid escape gives "", which setAttribute refuses.
		if err := rights.setAttribute(key, value); err != nil {
			return Rights{}, err
		} else if isSet[key] && !strings.HasSuffix(key, "-topic") {
			return Rights{}, fmt.Errorf("has %s twice, expected once", key)
		}
		isSet[key] = true
	}
	if len(words) > 0 && rights.Name == "" {
		return Rights{}, errors.New("has a limit and no name, expected both")
	}
	return rights, nil
}

func (r *Rights) setAttribute(key, value string) (err error) {
	isValid := value != "" && len(value) <= evidence.MaxLabelSize && utf8.ValidString(value)
	expected := fmt.Sprintf("1 to %d bytes of UTF-8, with a %% encoded as %%25", evidence.MaxLabelSize)
	switch key {
	case "name":
		r.Name, isValid = value, namePattern.MatchString(value)
		expected = "1 to 64 ASCII letters, digits, dots, hyphens and underscores that start with a letter or digit"
	case "publish-topic":
		r.PublishTopics = append(r.PublishTopics, value)
	case "read-topic":
		r.ReadTopics = append(r.ReadTopics, value)
	case "id-prefix":
		r.IDPrefix = value
	case "rate":
		r.Rate, err = strconv.ParseInt(value, 10, 64)
		isValid, expected = err == nil && r.Rate >= 1 && r.Rate <= maxRate, fmt.Sprintf("1 to %d bulletins a second", maxRate)
	case "expires":
		r.Expires, err = time.Parse(time.RFC3339, value)
		isValid, expected = err == nil && !r.Expires.IsZero(), "RFC 3339, such as 2027-01-06T14:30:00Z"
	default:
		return errors.New("is not one token, followed by any of name=, publish-topic=, read-topic=, id-prefix=, rate= and expires=")
	}
	if !isValid {
		return fmt.Errorf("has an invalid %s, expected %s", key, expected)
	}
	return nil
}
