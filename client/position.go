package client

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// ClusterHeader is the response header of a stream that has the value for Position.Cluster.
const ClusterHeader = "Quorate-Cluster"

// AfterHeader is the response header of a stream that has the sequences of its cursor, as SENDER:SEQUENCE,...
// A request asks for it with a cursor and ChecksumsHeader, and no after parameter.
const AfterHeader = "Quorate-After"

// FilteredHeader is the response header of a stream that omits the topics which its token may not read.
const FilteredHeader = "Quorate-Filtered"

// Position is a point in a stream. Store it as JSON to resume after a restart.
type Position struct {
	// Cluster is the roster's cluster id. A node of another cluster refuses the position with CodePositionInvalid, as any
	// node does if After is ahead of the group. If it is empty, the first connection sets it.
	Cluster string `json:"cluster,omitempty"`
	// Cursor is valid only at the node that issued it, until its disk is replaced, restored or damaged beyond local repair.
	Cursor string `json:"cursor,omitempty"`
	// After is valid at every node of the cluster. If it is nil, the first connection sets it from Cursor;
	// until then, an invalid cursor is an error with CodeCursorInvalid.
	After Sequences `json:"after,omitzero"`
	// Checksums identifies the records that After names, by sender. A group that has lost one
	// of them and reused its sequence refuses the position with CodePositionInvalid.
	Checksums map[string]RecordChecksum `json:"checksums,omitempty"`
	// Links is set by a verified subscription, by sender. It then resumes without a read of the records that After names.
	Links map[string]LinkPosition `json:"links,omitempty"`
}

// LinkPosition identifies the last link that a verified subscription has passed. It counts only while Sequence, the sender's last one
// up to that link, is that of Position.After.
type LinkPosition struct {
	Height   uint64          `json:"height"`
	Sequence uint64          `json:"sequence"`
	Digest   evidence.Digest `json:"digest"`
}

// setLink ignores link unless it ends at the sequence of sender in p.After.
func (p *Position) setLink(sender string, link LinkPosition) {
	if link.Height == 0 || link.Sequence != p.After[sender] {
		return
	} else if p.Links == nil {
		p.Links = map[string]LinkPosition{}
	}
	p.Links[sender] = link
}

// IsZero reports whether p has neither a cursor nor sequences.
func (p Position) IsZero() bool { return p.Cursor == "" && p.After == nil }

func (p Position) clone() Position {
	p.After, p.Checksums, p.Links = maps.Clone(p.After), maps.Clone(p.Checksums), maps.Clone(p.Links)
	return p
}

// Sequences maps a sender's name to its last sequence that was consumed. An absent sender has 0.
type Sequences map[string]uint64

// String returns the value of the after parameter: SENDER:SEQUENCE,... It omits zero sequences.
func (s Sequences) String() string {
	var items []string
	for _, sender := range slices.Sorted(maps.Keys(s)) {
		if s[sender] > 0 {
			items = append(items, fmt.Sprintf("%s:%d", sender, s[sender]))
		}
	}
	return strings.Join(items, ",")
}

// ParseSequences parses SENDER:SEQUENCE,... The result is not nil.
func ParseSequences(text string) (Sequences, error) {
	sequences := Sequences{}
	if text == "" {
		return sequences, nil
	}
	for item := range strings.SplitSeq(text, ",") {
		sender, number, _ := strings.Cut(item, ":")
		sequence, err := strconv.ParseUint(number, 10, 64)
		if err != nil || sender == "" || sequence > evidence.MaxSequence {
			return nil, fmt.Errorf("item %.100q is not SENDER:SEQUENCE, such as node-0:42", item)
		}
		if _, isRepeated := sequences[sender]; isRepeated {
			return nil, fmt.Errorf("sender %.100q appears twice", sender)
		}
		sequences[sender] = sequence
	}
	return sequences, nil
}
