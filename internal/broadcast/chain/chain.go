// Package chain has the window of a sender, and the operations on lists of its links, ancestors first.
package chain

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// The window of one sender, above its delivered head. Its size in bytes is in the roster.
// The implicit confirmation of a three-phase epoch rests on these values, so they are part of the format.
const (
	// MaxBatchCount bounds a sender's undelivered batches.
	MaxBatchCount = MaxLength / 2
	// MaxLength bounds a chain of locks. The links beyond
	// MaxBatchCount are for opening entries, so a full window cannot block a restart.
	MaxLength = wire.MaxChainLength
)

// BulkBatchSize is the payload size from which a batch's signature is a
// negligible part of its cost, so that it need not wait to grow.
const BulkBatchSize = 32 << 10

// SmallBatchesPerTurn bounds the batches below BulkBatchSize that a block takes of one sender.
const SmallBatchesPerTurn = 4

// OpeningInterval is the time in which voters echo one new opening entry of a sender, after a burst.
const OpeningInterval = 250 * time.Millisecond

// FitsWindow reports whether a voter may hold links above its delivered head.
func FitsWindow(roster *evidence.Roster, links []*evidence.Link) bool {
	isBatch := func(link *evidence.Link) bool { return link.GetBatch() != nil }
	return len(links) <= MaxLength && SumPayloadSizes(links) <= roster.Limits.WindowBytes &&
		!slices.ContainsFunc(links[min(len(links), MaxBatchCount):], isBatch)
}

// ComputeByteCost returns the time in which a sender's rate allows size bytes.
func ComputeByteCost(roster *evidence.Roster, size int64) time.Duration {
	return ratelimit.ComputeCost(size, roster.Limits.SenderBytesPerSecond)
}

// ComputeByteBurst returns the burst that a sender allows itself. Relays and voters allow twice
// as much, since the network can bunch an honest sender's batches, and it may resend them.
func ComputeByteBurst(roster *evidence.Roster) time.Duration {
	return time.Second + ComputeByteCost(roster, roster.Limits.WindowBytes)
}

// GetPayloadSize returns the payload size of a batch, and 0 for other entries.
func GetPayloadSize(entry evidence.Entry) int64 {
	if batch, isBatch := entry.(*evidence.Batch); isBatch {
		return int64(batch.Size)
	}
	return 0
}

// StripPayload returns entry without a payload.
func StripPayload(entry evidence.Entry) evidence.Entry {
	if batch, isBatch := entry.(*evidence.Batch); isBatch {
		return batch.StripPayload()
	}
	return entry
}

// SumPayloadSizes returns the payload size of links.
func SumPayloadSizes(links []*evidence.Link) (size int64) {
	for _, link := range links {
		size += GetPayloadSize(link.Subject)
	}
	return size
}

// SumEntrySizes returns the payload size of entries.
func SumEntrySizes(entries []evidence.Entry) (size int64) {
	for _, entry := range entries {
		size += GetPayloadSize(entry)
	}
	return size
}

// BuildContinuation returns the links in round that append entries to head. It skips the
// obsolete entries, and ends before the first other one that can get no link.
func BuildContinuation(roster *evidence.Roster, head evidence.Head, entries []evidence.Entry, round evidence.Time) []*evidence.Link {
	var links []*evidence.Link
	for _, entry := range entries {
		if IsObsolete(head, entry) {
			continue
		}
		link, err := roster.BuildLink(head, entry, round)
		if err != nil || !link.Extends(head) {
			break
		}
		links, head = append(links, link), link.GetHead()
	}
	return links
}

// EstimateSize returns the encoded size of link if it shares no certificate.
func EstimateSize(link evidence.Delivery) int64 {
	size := GetPayloadSize(link.Subject)
	for _, certificate := range [...]*evidence.Certificate{link.Echo, link.Certificate} {
		if certificate != nil {
			size += int64(certificate.EstimateSize())
		}
	}
	return size
}

// SelectPrefix returns the shortest prefix of links that ends with a certificate and whose EstimateSize reaches maxSize, or all.
func SelectPrefix(links []evidence.Delivery, maxSize int64) []evidence.Delivery {
	for index, link := range links {
		if maxSize -= EstimateSize(link); maxSize <= 0 && link.Certificate != nil {
			return links[:index+1]
		}
	}
	return links
}

// IsObsolete reports whether the chain that ends with head includes or excludes entry, a batch or an opening entry.
func IsObsolete(head evidence.Head, entry evidence.Entry) bool {
	if batch, isBatch := entry.(*evidence.Batch); isBatch {
		return batch.Incarnation < head.Incarnation || batch.FirstSequence <= head.LastSequence
	}
	return entry.GetHeader().Incarnation <= head.Incarnation
}

// IsChild reports whether link is a valid successor of parent.
func IsChild(link, parent *evidence.Link) bool {
	return link.Ready.Sender == parent.Ready.Sender && link.Extends(parent.GetHead())
}

// GetTip returns the last header of links, which is not empty.
func GetTip(links []*evidence.Link) *evidence.Ready { return links[len(links)-1].Ready }

// ComputeHead returns the head after links, which continue from head.
func ComputeHead(head evidence.Head, links []*evidence.Link) evidence.Head {
	if len(links) == 0 {
		return head
	}
	return links[len(links)-1].GetHead()
}

// WrapLinks returns links as deliveries without certificates.
func WrapLinks(links []*evidence.Link) []evidence.Delivery {
	deliveries := make([]evidence.Delivery, len(links))
	for index, link := range links {
		deliveries[index].Link = link
	}
	return deliveries
}

// UnwrapLinks is the inverse of WrapLinks.
func UnwrapLinks(deliveries []evidence.Delivery) []*evidence.Link {
	links := make([]*evidence.Link, len(deliveries))
	for index, delivery := range deliveries {
		links[index] = delivery.Link
	}
	return links
}
