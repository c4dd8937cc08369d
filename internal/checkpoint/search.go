package checkpoint

import (
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// The first bytes of the messages with which a member searches its peers' logs. A Member does not take them.
const (
	KindSearch       = 107 // limit i64 | is forward u8
	KindSearchResult = 108 // the same | has checkpoint u8 | if so: checkpoint record
)

// Search selects the last checkpoint whose Latest is at most Limit or, if IsForward, the first whose Earliest is at least Limit.
type Search struct {
	Limit     evidence.Time
	IsForward bool
}

func (s Search) isMatch(interval evidence.Interval) bool {
	return s.IsForward && interval.Earliest >= s.Limit || !s.IsForward && interval.Latest <= s.Limit
}

// IsNear reports whether found, a result of s or nil, is as close to Limit as one of a log without gaps.
func (s Search) IsNear(found *evidence.Checkpoint) bool {
	return found != nil && found.Earliest.Add(-2*Period) <= s.Limit && s.Limit <= found.Latest.Add(2*Period)
}

// IsImprovement reports whether offered, a checkpoint of roster, is a better result of s than found. Either may be nil.
func (s Search) IsImprovement(roster *evidence.Roster, offered, found *evidence.Checkpoint) bool {
	return offered != nil && s.isMatch(offered.Interval) && isNarrow(roster, offered) &&
		(found == nil || offered.Earliest != found.Earliest && offered.Earliest < found.Earliest == s.IsForward)
}

func (s Search) appendFields(buffer []byte) []byte {
	return codec.AppendBool(codec.AppendUint64(buffer, uint64(s.Limit)), s.IsForward)
}

// Append appends a message of KindSearch.
func (s Search) Append(buffer []byte) []byte { return s.appendFields(append(buffer, KindSearch)) }

// AppendResult appends a message of KindSearchResult. found may be nil.
func (s Search) AppendResult(buffer []byte, found *evidence.Checkpoint) []byte {
	return appendOptional(s.appendFields(append(buffer, KindSearchResult)), found)
}

// ParseSearch parses a message of KindSearch, or one of KindSearchResult, whose checkpoint it does not verify.
func ParseSearch(roster *evidence.Roster, data []byte) (search Search, found *evidence.Checkpoint, err error) {
	reader := codec.NewReader(data[1:])
	if search = (Search{Limit: evidence.Time(reader.ReadUint64()), IsForward: reader.ReadBool()}); data[0] == KindSearchResult {
		found = readOptional(roster, reader)
	}
	return search, found, reader.Finish()
}
