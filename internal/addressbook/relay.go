package addressbook

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// A node asks one connected peer in each pollInterval for the records of at most maxQueryCount members that it cannot reach.
// It sends nothing while it reaches all.
//
//	query:  list of (member u16)
//	answer: for each of them: is known u8 | record, if it is known
const (
	pollInterval  = time.Second
	maxQueryCount = 32
)

// FetchFunc sends query to peer, and returns its answer or nil.
type FetchFunc func(ctx context.Context, peer int, query []byte) []byte

// RunQueries fetches the records of unreachable members until ctx ends.
func (v *View) RunQueries(ctx context.Context, isReachable func(member int) bool, fetchAnswer FetchFunc) {
	for wait.ForPeriod(ctx, pollInterval) {
		v.queryRandomPeer(ctx, isReachable, fetchAnswer)
	}
}

func (v *View) queryRandomPeer(ctx context.Context, isReachable func(member int) bool, fetchAnswer FetchFunc) {
	peer, missing := v.self, []int(nil)
	for _, member := range rand.Perm(len(v.members)) {
		if isReachable(member) {
			peer = member
		} else if member != v.self && v.members[member].override == "" && len(missing) < maxQueryCount {
			missing = append(missing, member)
		}
	}
	if peer == v.self || len(missing) == 0 {
		return
	}
	query := codec.AppendList(nil, missing, func(buffer []byte, member int) []byte { return codec.AppendUint16(buffer, uint16(member)) })
	reader := codec.NewReader(fetchAnswer(ctx, peer, query))
	for _, member := range missing {
		if !reader.ReadBool() {
			continue
		}
		// A faulty peer can replay an outdated record of this epoch. It lasts until the next answer, and has a slot of its own.
		relayed := readRecord(reader)
		if reader.Err() == nil && !slices.Contains(v.ListCandidates(member), relayed.address) && relayed.isSignedBy(v.roster, member) {
			v.book.mutex.Lock()
			v.members[member].relayed = relayed
			v.book.mutex.Unlock()
		}
	}
}

// BuildAnswer answers the query in reader. Only the record of a reachable member is known to be current.
func (v *View) BuildAnswer(reader *codec.Reader, isReachable func(member int) bool) (answer []byte, _ error) {
	members := codec.ReadList(reader, "members", maxQueryCount, func() int { return v.roster.ReadMember(reader) })
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	for _, member := range members {
		v.book.mutex.Lock()
		announced := v.members[member].announced
		v.book.mutex.Unlock()
		isKnown := announced.address != "" && isReachable(member)
		if answer = codec.AppendBool(answer, isKnown); isKnown {
			answer = announced.appendFields(answer)
		}
	}
	return answer, nil
}
