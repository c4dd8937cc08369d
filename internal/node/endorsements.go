package node

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/attestation"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// These follow the prefix of KindBackfill. Earlier releases ignore them, and the reader then traces its links.
const (
	kindEndorsementQuery = 144 // an attestation.LinkList
	kindEndorsementReply = 145 // the list's digest [32] | signature [64], which is zero for a refusal
)

var errNotEndorsed = nodeerror.NewCaused(nodeerror.ErrNoQuorum, "no quorum has endorsed the links in time")

// endorser collects one endorsement at a time, since a peer keeps only the latest query, and answers the peers' queries.
type endorser struct {
	node     *Node
	supplier *supplier
	// turn holds the counter value from which the next collection may start, while none is in progress.
	turn    chan time.Duration
	current atomic.Pointer[endorsementCollection]
}

type endorsementCollection struct {
	digest evidence.Digest
	// hasReplied is indexed by member. replies has room for one of each, and a zero signature for a refusal.
	hasReplied []atomic.Bool
	replies    chan evidence.MemberSignature
}

func newEndorser(node *Node) *endorser {
	created := &endorser{node: node, supplier: newSupplier(node), turn: make(chan time.Duration, 1)}
	created.turn <- 0
	return created
}

// addReply returns false unless it is the first of its member.
func (c *endorsementCollection) addReply(reply evidence.MemberSignature) bool {
	isFirst := !c.hasReplied[reply.Member].Swap(true)
	if isFirst {
		c.replies <- reply
	}
	return isFirst
}

// RequestEndorsement returns the encoding of a quorum's signatures of list, whose epoch is one of the history.
func (n *Node) RequestEndorsement(ctx context.Context, list *attestation.LinkList) ([]byte, error) {
	// All members may collect at once, and each collection costs every member a signature.
	const minIntervalPerMember = time.Millisecond
	if list.Epoch > n.roster.Epoch || !n.GetHealth().Live {
		return nil, nodeerror.ErrCatchingUp
	}
	ctx, cancel := context.WithTimeout(ctx, n.roster.ComputeMaxLag()/2)
	defer cancel()
	e := n.backfiller.endorser
	var startAt time.Duration
	select { // wait.ForValue can take the turn and still fail.
	case startAt = <-e.turn:
	case <-ctx.Done():
		return nil, errNotEndorsed
	}
	defer func() { e.turn <- startAt }()
	if !wait.ForDuration(ctx, startAt-n.counter.Read()) {
		return nil, errNotEndorsed
	}
	startAt = n.counter.Read() + time.Duration(n.roster.GetMemberCount())*minIntervalPerMember
	return e.collectSignatures(ctx, list)
}

func (e *endorser) collectSignatures(ctx context.Context, list *attestation.LinkList) ([]byte, error) {
	n, memberCount := e.node, e.node.roster.GetMemberCount()
	collection := &endorsementCollection{
		digest:     list.ComputeDigest(),
		hasReplied: make([]atomic.Bool, memberCount), replies: make(chan evidence.MemberSignature, memberCount),
	}
	e.current.Store(collection)
	part := n.history.ListParts()[list.Epoch-1]
	query := list.Append(append(encodeBackfillPrefix(part), kindEndorsementQuery))
	for peer := range memberCount {
		if peer != n.GetSelf() && !n.backfiller.sendProofQuery(peer, query) {
			collection.addReply(evidence.MemberSignature{Member: peer})
		}
	}
	collection.addReply(evidence.MemberSignature{Member: n.GetSelf(), Signature: e.signList(part, list)})
	var signatures []evidence.MemberSignature
	for message, refusalCount := list.BuildMessage(n.roster), 0; len(signatures) < n.roster.GetQuorumSize(); {
		reply, hasArrived := wait.ForValue(ctx, collection.replies)
		if hasArrived && reply.Signature != (evidence.Signature{}) && attestation.VerifySignatures(n.roster, message, reply) {
			signatures = append(signatures, reply)
		} else if refusalCount++; !hasArrived || refusalCount > memberCount-n.roster.GetQuorumSize() {
			return nil, errNotEndorsed
		}
	}
	slices.SortFunc(signatures, func(a, b evidence.MemberSignature) int { return cmp.Compare(a.Member, b.Member) })
	return evidence.AppendQuorumSignatures(nil, signatures), nil
}

// signList returns zero unless the node is live, and has each link of list on its chain.
func (e *endorser) signList(part *history.Part, list *attestation.LinkList) evidence.Signature {
	n := e.node
	if !n.GetHealth().Live || slices.ContainsFunc(list.Links, func(link attestation.StampedLink) bool {
		return n.conflicts.isForked(part, link.Sender) || !part.HasStampedLink(link.Sender, link.Height, link.StampEnd)
	}) {
		return evidence.Signature{}
	}
	return n.GetSigner().Sign(list.BuildMessage(n.roster))
}

// handleMessage returns isFree for the first reply of peer to the last query.
func (e *endorser) handleMessage(peer int, part *history.Part, data []byte) (isFree bool, _ error) {
	if data[0] == kindEndorsementQuery {
		list, err := attestation.ParseLinkList(part.File.Roster, data[1:])
		if err == nil {
			e.supplier.enqueueFetch(peer, endorsementRequest{list: list, part: part, endorser: e, receivedAt: e.node.counter.Read()})
		}
		return false, err
	}
	reader, reply := codec.NewReader(data[1:]), evidence.MemberSignature{Member: peer}
	digest := evidence.ReadDigest(reader)
	reader.ReadInto(reply.Signature[:])
	if err := reader.Finish(); err != nil {
		return false, err
	}
	collection := e.current.Load()
	return collection != nil && collection.digest == digest && collection.addReply(reply), nil
}

// endorsementRequest is a peer's query.
type endorsementRequest struct {
	list     *attestation.LinkList
	part     *history.Part
	endorser *endorser
	// receivedAt is a reading of the node's counter.
	receivedAt time.Duration
}

func (r endorsementRequest) buildReply(context.Context) ([]byte, error) {
	signature := r.endorser.signList(r.part, r.list)
	reply := evidence.AppendDigest(append(encodeBackfillPrefix(r.part), kindEndorsementReply), r.list.ComputeDigest())
	return append(reply, signature[:]...), nil
}

// getProgress always rises, since no reply shows what the next query must have.
func (r endorsementRequest) getProgress() uint64 { return uint64(r.receivedAt) }

func (endorsementRequest) computeMinCharge(buildTime time.Duration) int {
	return int(buildTime.Seconds() * supplyBytesPerSecond)
}
