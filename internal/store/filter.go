package store

import (
	"cmp"
	"slices"
	"strings"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/index"
)

// MaxTopicCount bounds Filter.Topics. A prefix of more topics than that costs less without their lists.
const MaxTopicCount = 64

// Filter selects records. The zero value selects all, and a zero field matches any record.
type Filter struct {
	// Sender is a member index, or nil for any.
	Sender *int
	// ID and Key match exactly.
	ID, Key string
	// A record's topic must be one of Topics, which are not empty, or start with TopicPrefix.
	Topics      []string
	TopicPrefix string
	// AllowedTopicPrefixes are the reader's rights: the topic must also start with one of them.
	AllowedTopicPrefixes []string
	// Ref must be one of the record's references.
	Ref evidence.Ref
	// Range, if not nil, selects the records whose interval overlaps it.
	Range *evidence.Interval
	// SkipsUnfetched omits the records that would cause ErrNotFetched or ErrNotStored.
	SkipsUnfetched bool
}

func (f *Filter) hasTopics() bool { return len(f.Topics) > 0 || f.hasTopicPrefixes() }

func (f *Filter) hasTopicPrefixes() bool { return len(f.listTopicPrefixes()) > 0 }

// listTopicPrefixes returns prefixes that, together with Topics, cover the topic of each match.
func (f *Filter) listTopicPrefixes() []string {
	if f.TopicPrefix != "" {
		return []string{f.TopicPrefix}
	} else if len(f.Topics) > 0 {
		return nil
	}
	return f.AllowedTopicPrefixes
}

// OmitsSequences reports whether f can select a sender's record without selecting the previous one.
func (f *Filter) OmitsSequences() bool {
	return f.ID != "" || f.Key != "" || f.hasTopics() || f.Ref.Sender != "" || f.Range != nil
}

func (f *Filter) matchesTopic(topic string) bool {
	isPrefix := func(prefix string) bool { return strings.HasPrefix(topic, prefix) }
	if len(f.AllowedTopicPrefixes) > 0 && !slices.ContainsFunc(f.AllowedTopicPrefixes, isPrefix) {
		return false
	}
	return len(f.Topics) == 0 && f.TopicPrefix == "" || slices.Contains(f.Topics, topic) || f.TopicPrefix != "" && isPrefix(f.TopicPrefix)
}

func (f *Filter) matchesBulletin(record *linkRecord, bulletin *evidence.Bulletin) bool {
	return (f.ID == "" || f.ID == bulletin.ID) && f.matchesTopic(bulletin.Topic) && (f.Key == "" || f.Key == bulletin.GetKey()) &&
		(f.Ref.Sender == "" || slices.Contains(bulletin.Refs, f.Ref)) &&
		(f.Range == nil || f.Range.Overlaps(record.stamp.ComputeInterval(bulletin.Accepted)))
}

// selectTerms returns the most selective lists whose union has the filter's links in [first, validEnd), or nil if there are none.
// first < validEnd <= end, unless first is end.
func (f *Filter) selectTerms(a *archive, first, end uint64) (terms []index.Term, validEnd uint64, err error) {
	if f.ID != "" && f.Sender != nil && *f.Sender == a.self {
		return []index.Term{index.KindOwnID | a.hashLabel(f.ID)}, end, nil
	} else if f.ID != "" {
		return []index.Term{index.KindID | a.hashLabel(f.ID)}, end, nil
	}
	isCurrent := true
	if f.Ref.Sender != "" || f.Key != "" || f.hasTopicPrefixes() {
		isCurrent, end = a.limitToIndexVersion(first, end)
	}
	switch {
	case isCurrent && f.Ref.Sender != "":
		return []index.Term{index.KindRef | a.hashRef(f.Ref)}, end, nil
	case isCurrent && f.Key != "":
		return []index.Term{index.KindKey | a.hashLabel(f.Key)}, end, nil
	case f.hasTopics() && (isCurrent || !f.hasTopicPrefixes()):
		if terms, err = f.listTopicTerms(a, first); err != nil || terms != nil {
			return terms, end, err
		}
	}
	if f.Sender != nil {
		terms = []index.Term{index.KindSender | index.Term(*f.Sender)}
	}
	return terms, end, nil
}

// listTopicTerms returns those of the filter's topics from the ordinal first on, or nil if they are too many.
func (f *Filter) listTopicTerms(a *archive, first uint64) ([]index.Term, error) {
	hashes := map[index.Term]bool{}
	listing := f.startTopicListing(a, first, func(hash index.Term) bool {
		hashes[hash] = true
		return len(hashes) <= MaxTopicCount
	})
	for !listing.isComplete() && len(hashes) <= MaxTopicCount {
		if err := listing.visitNextTopics(a, MaxTopicCount+1); err != nil {
			return nil, err
		}
	}
	if len(hashes) > MaxTopicCount {
		return nil, nil
	}
	terms := make([]index.Term, 0, len(hashes))
	for hash := range hashes {
		if f.Sender != nil {
			terms = append(terms, index.NewSenderTopicTerm(*f.Sender, hash))
		} else {
			terms = append(terms, index.KindTopic|hash)
		}
	}
	return terms, nil
}

// findByTerms is findRows for the union of the lists of terms, before the rows are filtered.
func (s *rowScan) findByTerms(a *archive, terms []index.Term, first, end uint64) (rows []row, next uint64, err error) {
	var entries []row // with only the ordinal and the sender
	next = end
	maxCount := cmp.Or(s.maxRowCount, a.tuning.roundLinkCount)
	for _, term := range terms {
		err := a.visitIndexParts(first, func(scanEntries scanFunc) (bool, error) {
			remainingRowCount, remainingEntryCount := maxCount, skippedEntryFactor*a.tuning.roundLinkCount
			isComplete, err := scanEntries(term, first, next-1, func(ordinal, sender uint64) bool {
				if remainingEntryCount--; s.Sender == nil || uint64(*s.Sender) == sender {
					entries, remainingRowCount = append(entries, row{ordinal: ordinal, sender: int(sender)}), remainingRowCount-1
				}
				if remainingEntryCount == 0 || remainingRowCount == 0 {
					next = ordinal + 1
					return false
				}
				return true
			})
			// updateSearchIndex adds the low ordinals of the later kinds to a late part.
			return isComplete || term >= index.KindKey, err
		})
		if err != nil {
			return nil, 0, err
		}
	}
	slices.SortFunc(entries, func(first, second row) int { return cmp.Compare(first.ordinal, second.ordinal) })
	for _, entry := range slices.CompactFunc(entries, func(first, second row) bool { return first.ordinal == second.ordinal }) {
		if entry.ordinal >= next || len(rows) == maxCount {
			return rows, min(next, entry.ordinal), nil
		}
		found, err := a.readRow(entry.ordinal)
		if err == nil {
			err = a.checkSender(found, entry.sender)
		}
		if err != nil {
			return nil, 0, err
		}
		rows = append(rows, *found)
	}
	return rows, next, nil
}
