package node

import (
	"context"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/chainproof"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
)

// newProofEpochs returns the chainproof.Epoch of each of parts. send returns false for an unreachable peer.
func newProofEpochs(parts []*history.Part, send SendFunc) map[*history.Part]*chainproof.Epoch {
	epochs := map[*history.Part]*chainproof.Epoch{}
	for _, part := range parts {
		epochs[part] = &chainproof.Epoch{
			Roster: part.File.Roster,
			ListTrusted: func(ctx context.Context, sender int, height uint64) []evidence.Position {
				defer timeslice.GetTask(ctx).ReleaseSlice() // The caller waits for peers next.
				return part.ListTrustedLinks(ctx, sender, height)
			},
			SendQuery: func(peer int, query []byte) bool { return send(peer, append(encodeBackfillPrefix(part), query...)) },
		}
	}
	return epochs
}

// proofRequest is a peer's query for ready entries of part.
type proofRequest struct {
	*chainproof.Query
	part     *history.Part
	isForked func(part *history.Part, sender int) bool
	// receivedAt is a reading of the node's counter.
	receivedAt time.Duration
}

func (b *backfiller) handleProofQuery(peer int, part *history.Part, data []byte) error {
	query, err := chainproof.ParseQuery(part.File.Roster, data)
	if err == nil {
		request := proofRequest{Query: query, part: part, isForked: b.node.conflicts.isForked, receivedAt: b.node.counter.Read()}
		b.proofSupplier.enqueueFetch(peer, request)
	}
	return err
}

func (r proofRequest) buildReply(ctx context.Context) ([]byte, error) {
	reader := r.part.Store.NewLinkReader()
	return r.AppendReply(encodeBackfillPrefix(r.part), func(sender int, height uint64) *evidence.Link {
		if link, err := reader.ReadUncheckedLink(ctx, sender, height); err == nil && !r.isForked(r.part, sender) {
			return link.Link
		}
		return nil
	}), nil
}

// getProgress always rises, since no reply shows what the next query must have.
func (r proofRequest) getProgress() uint64 { return uint64(r.receivedAt) }

func (proofRequest) computeMinCharge(buildTime time.Duration) int {
	return int(buildTime.Seconds() * supplyBytesPerSecond / 4)
}

// proveUncheckedLink gives the migration of part's store the digest that it waits for, if the peers prove one.
func (b *backfiller) proveUncheckedLink(ctx context.Context, part *history.Part) {
	if sender, height, exists := part.Store.TakeUnprovenLink(); exists {
		if digest, isProven := b.prover.FindDigests(ctx, b.proofEpochs[part], map[int]uint64{sender: height})[sender]; isProven {
			part.Store.SetProvenDigest(sender, height, digest)
		}
	}
}
