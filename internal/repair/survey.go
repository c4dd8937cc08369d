package repair

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// The answer to a Query has a u64 for each sender: the height of the lowest link that the peer supplies, or one of these.
const unknownHeight, noHeight = 0, math.MaxUint64

// answerTime bounds the reads of damaged links for one answer. The next query continues them.
const answerTime = 250 * time.Millisecond

// Query asks a peer for each sender's lowest link above Heights that it can supply. It omits a sender at store.SkipSender.
type Query struct {
	Part    *history.Part
	Heights []uint64
	// IsProbe lets a peer that knows of no hole in its store answer without a read.
	IsProbe bool
}

// Append appends: epoch u64 | is probe u8 | for each member of that epoch: height u64.
func (q Query) Append(buffer []byte) []byte {
	return appendHeights(codec.AppendBool(codec.AppendUint64(buffer, q.Part.File.Roster.Epoch), q.IsProbe), q.Heights)
}

// ParseQuery reads the rest of reader as the encoding of a Query about one of parts, which start with epoch 1.
func ParseQuery(reader *codec.Reader, parts []*history.Part) (Query, error) {
	epoch := reader.ReadUint64()
	if epoch == 0 || epoch > uint64(len(parts)) {
		return Query{}, fmt.Errorf("possession query has epoch %d, expected 1 to %d", epoch, len(parts))
	}
	query := Query{Part: parts[epoch-1], IsProbe: reader.ReadBool()}
	query.Heights = readHeights(reader, query.Part.File.Roster.GetMemberCount())
	return query, reader.Finish()
}

// AppendAnswer appends the answer of q.Part's store. It offers no link of a sender for which isWithheld is true.
// mayLackStoredLinks is true until a closed part has delivered the links of its closing that it holds as locks or prepared links.
func (q Query) AppendAnswer(buffer []byte, isWithheld func(sender int) bool, mayLackStoredLinks bool) []byte {
	deadline, lowestHeights := time.Now().Add(answerTime), slices.Repeat([]uint64{noHeight}, len(q.Heights))
	heads, needsNoRead := q.Part.Store.GetHeads(), q.IsProbe && q.Part.Store.HasAllLinks()
	for sender, height := range q.Heights {
		if height == store.SkipSender || isWithheld(sender) {
			continue
		} else if height >= heads[sender].Height {
			if mayLackStoredLinks {
				lowestHeights[sender] = unknownHeight
			}
			continue
		}
		if needsNoRead {
			lowestHeights[sender] = height + 1
		} else if link, err := q.Part.Store.FindSuppliedLink(sender, height, deadline); err != nil {
			lowestHeights[sender] = unknownHeight
		} else if link != nil {
			lowestHeights[sender] = link.Ready.Height
		}
	}
	return appendHeights(buffer, lowestHeights)
}

func appendHeights(buffer []byte, heights []uint64) []byte {
	for _, height := range heights {
		buffer = codec.AppendUint64(buffer, height)
	}
	return buffer
}

func readHeights(reader *codec.Reader, count int) []uint64 {
	heights := make([]uint64, count)
	for index := range heights {
		heights[index] = reader.ReadUint64()
	}
	return heights
}

// survey is the answers of several peers to one Query. A faulty peer can keep a chain
// from continuing above a hole, but it cannot make it skip a link that an honest one offers.
type survey struct {
	// lowestHeights has, by sender, the lowest offered height, or noHeight.
	lowestHeights []uint64
	// offeringPeers has, by sender, the peers that offer any link.
	offeringPeers map[int][]int
	// answers has, by peer and sender, the offered height. An absent answer has unknownHeight.
	answers map[int][]uint64
	// isUnknown is indexed by sender. It is true if a peer has not answered, or cannot tell yet.
	isUnknown []bool
	// isSearching is true if a peer cannot tell yet.
	isSearching bool
}

func newSurvey(senderCount int) survey {
	return survey{
		lowestHeights: slices.Repeat([]uint64{noHeight}, senderCount), offeringPeers: map[int][]int{}, isUnknown: make([]bool, senderCount),
		answers: map[int][]uint64{},
	}
}

// surveyPeers asks peers at once for their links above heights. A query to only one is a probe.
func (l *Loop) surveyPeers(ctx context.Context, e *epoch, heights []uint64, peers []int) survey {
	result := newSurvey(len(heights))
	if !asksForLinks(heights) {
		return result
	}
	query := Query{Part: e.Part, Heights: heights, IsProbe: len(peers) == 1 && len(l.Peers) > 1}.Append(nil)
	answers := make([][]byte, len(peers))
	var queries sync.WaitGroup
	for index, peer := range peers {
		queries.Go(func() { answers[index] = l.AskPeer(ctx, peer, query) })
	}
	queries.Wait()
	for index, answer := range answers {
		result.addAnswer(peers[index], answer)
	}
	if slices.Equal(peers, l.Peers) {
		nextHeights := map[int]uint64{}
		for sender, height := range heights {
			if height != store.SkipSender {
				nextHeights[sender] = height + 1
			}
		}
		l.recordPossibleHolders(e, result, heights, nextHeights)
	}
	return result
}

// addAnswer takes a malformed answer as an absent one.
func (s *survey) addAnswer(peer int, answer []byte) {
	reader := codec.NewReader(answer)
	heights := readHeights(reader, len(s.lowestHeights))
	isAbsent := reader.Finish() != nil
	if s.answers[peer] = heights; isAbsent {
		clear(heights)
	}
	for sender, height := range heights {
		if height == unknownHeight {
			s.isUnknown[sender], s.isSearching = true, s.isSearching || !isAbsent
		} else if height != noHeight {
			s.lowestHeights[sender], s.offeringPeers[sender] = min(s.lowestHeights[sender], height), append(s.offeringPeers[sender], peer)
		}
	}
}

// listPossibleHolders returns the peers that have not denied every link of sender up to lastHeight.
func (s *survey) listPossibleHolders(sender int, lastHeight uint64) (peers []int) {
	for peer, heights := range s.answers {
		if heights[sender] <= lastHeight {
			peers = append(peers, peer)
		}
	}
	return peers
}

// listHoles returns the links above heights that all peers lack, and above which one of them has a link.
func (s *survey) listHoles(heights []uint64) (holes []store.Hole) {
	for sender, lowest := range s.lowestHeights {
		if !s.isUnknown[sender] && lowest != noHeight && lowest-1 > heights[sender] {
			holes = append(holes, store.Hole{Sender: sender, FirstHeight: heights[sender] + 1, LastHeight: lowest - 1})
		}
	}
	return holes
}

// countWitnesses returns how many peers admit a loss that explains the hole of sender: they have links above it, or have lost state.
func (s *survey) countWitnesses(sender int, peersWithLostState []int) int {
	return len(slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.offeringPeers[sender], peersWithLostState)))))
}
