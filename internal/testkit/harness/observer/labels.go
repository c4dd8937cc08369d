package observer

import (
	"fmt"
	"strconv"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// With extended probes, the topic, the key and the reference of a bulletin follow from its id. The counts are coprime with topicCount.
const (
	keyCount = 23
	// One bulletin in refInterval has a reference, to one of the first refCount sequences of member 0.
	refInterval, refCount = 7, 3
)

// getTopic returns the topic of the bulletin with id.
func (s *Session) getTopic(id uint64) string {
	if !s.HasExtendedProbes {
		return ""
	}
	return "topic-" + strconv.FormatUint(id%topicCount, 10)
}

// getKey returns the key of the bulletin with id. Two consecutive ids share one, so that some of a key's intervals overlap.
func (s *Session) getKey(id uint64) string {
	if !s.HasExtendedProbes {
		return ""
	}
	return "key-" + strconv.FormatUint(id/2%keyCount, 10)
}

// listRefs returns the references of the bulletin with id.
func (s *Session) listRefs(id uint64) []evidence.Ref {
	if !s.HasExtendedProbes || id%refInterval != 0 {
		return nil
	}
	return []evidence.Ref{{Sender: s.Roster.Members[0].Name, Sequence: 1 + id%refCount}}
}

// appendLabels continues a JSON object after the text of a string, and leaves another string open.
func (s *Session) appendLabels(buffer []byte, id uint64) []byte {
	if !s.HasExtendedProbes {
		return buffer
	}
	buffer = fmt.Appendf(buffer, `","headers":{"key":%q},`, s.getKey(id))
	for _, ref := range s.listRefs(id) {
		buffer = fmt.Appendf(buffer, `"refs":[{"sender":%q,"sequence":%d}],`, ref.Sender, ref.Sequence)
	}
	return append(append(buffer, `"topic":"`...), s.getTopic(id)...)
}
