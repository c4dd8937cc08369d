package relay

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// class is a kind of item. A block takes the classes in this order, so that started broadcasts finish
// first, and bulk data cannot crowd out the others.
type class int

const (
	// stepClass has the links, confirmations, ready entries and opening entries.
	stepClass class = iota
	smallClass
	bulkClass
	// repeatedClass has the bulk batches that have an echo certificate already, from any relay.
	repeatedClass
	classCount
)

// maxEntryCounts bounds the entries of each class that one sender adds in one turn.
var maxEntryCounts = [classCount]int{stepClass: wire.MaxSubmitEntryCount, smallClass: 4, bulkClass: 1, repeatedClass: 1}

func (d *draft) classifyEntry(entry evidence.Entry) class {
	switch size := chain.GetPayloadSize(entry); {
	case size == 0:
		return stepClass
	case size < chain.BulkBatchSize:
		return smallClass
	case d.isCertified(entry):
		return repeatedClass
	}
	return bulkClass
}

// estimateBlockSize returns the size that block counts against the limit of a draft.
func estimateBlockSize(block *wire.Block) int64 {
	size := int64(len(block.Entries)*entrySize + len(block.Confirmations)*confirmationSize)
	for _, entry := range block.Entries {
		size += chain.GetPayloadSize(entry)
	}
	var counted certificateSet
	return size + counted.estimateAddedSize(block.Links)
}

// certificateSet has the certificates of a block's links. The links that one lost block has left behind share them.
type certificateSet []evidence.Digest

// estimateAddedSize adds the certificates of links, and returns the size by which links lengthen the block.
func (s *certificateSet) estimateAddedSize(links []evidence.Delivery) (size int64) {
	for _, link := range links {
		size += chain.GetPayloadSize(link.Subject) + 2*entrySize
		for _, certificate := range [...]*evidence.Certificate{link.Echo, link.Certificate} {
			if certificate != nil && !slices.Contains(*s, certificate.Digest) {
				*s, size = append(*s, certificate.Digest), size+int64(certificate.EstimateSize())
			}
		}
	}
	return size
}

// draft is the next block while the relay fills it.
type draft struct {
	entries   []evidence.Entry
	confirmed []int
	links     []evidence.Delivery
	// certificates are those of links.
	certificates certificateSet
	// remainingBytes is the unused part of the limit. The last item of each class may make it negative.
	remainingBytes int64
	// isDeferred is true if a debt has kept the draft empty.
	isDeferred bool
	// accept reports whether an entry may enter the block, and isCertified whether it has a certificate.
	accept, isCertified func(evidence.Entry) bool
}

func (d *draft) isFull() bool {
	return d.remainingBytes <= 0 || len(d.entries)+len(d.confirmed) == evidence.MaxBlockEntryCount
}

// fill moves items from source.
func (d *draft) fill(source *queue) {
	limit := d.remainingBytes
	d.takeClass(source, stepClass)
	d.takeShare(source, smallClass, limit)
	d.takeShare(source, bulkClass, limit/2)
	d.remainingBytes = 0
	d.takeShare(source, repeatedClass, minBlockBytes)
}

// takeShare gives a class at least one item, so that none waits for ever. The cycle of every other item waits for that one,
// so what it adds beyond the limit is a debt. Later blocks repay it by share and omit the class until then. An empty draft cancels it.
func (d *draft) takeShare(source *queue, taken class, share int64) {
	debt := &source.debts[taken]
	if *debt = max(0, *debt-share); *debt > 0 {
		if len(d.entries)+len(d.confirmed) == 0 {
			*debt, d.isDeferred = 0, true
		}
		return
	}
	d.remainingBytes = max(d.remainingBytes, 1)
	for hasTaken := true; hasTaken; {
		hasTaken = d.takeClass(source, taken) && taken != smallClass && !d.isFull()
	}
	*debt = max(0, -d.remainingBytes)
}

// takeClass gives each sender one turn until the draft is full, and reports whether it removed an item from source.
// A sender's wait thus depends on the number of other senders, and neither on their queues nor on chance.
func (d *draft) takeClass(source *queue, taken class) bool {
	countBefore, first := source.itemCount, source.nextSenders[taken]
	for turn := 0; turn < len(source.senders) && !d.isFull(); turn++ {
		sender, previousCount := (first+turn)%len(source.senders), source.itemCount
		if d.takeTurn(source, sender, taken); source.itemCount < previousCount {
			source.nextSenders[taken] = sender + 1
		}
	}
	return source.itemCount < countBefore
}

// takeTurn moves sender's items of one class. It discards the entries that the draft does not accept.
func (d *draft) takeTurn(source *queue, sender int, taken class) {
	queued, remainingCount := &source.senders[sender], maxEntryCounts[taken]
	if taken == stepClass && queued.isConfirmationDue {
		d.confirmed, queued.isConfirmationDue = append(d.confirmed, sender), false
		d.remainingBytes -= confirmationSize
		source.itemCount--
	}
	queued.entries = slices.DeleteFunc(queued.entries, func(entry evidence.Entry) bool {
		if remainingCount == 0 || d.isFull() || d.classifyEntry(entry) != taken {
			return false
		}
		size := chain.GetPayloadSize(entry)
		queued.bytes -= size
		source.bytes -= size
		source.itemCount--
		if d.accept(entry) {
			d.entries = append(d.entries, entry)
			d.remainingBytes -= entrySize + size
			remainingCount--
		}
		return true
	})
	if taken == stepClass {
		d.remainingBytes -= d.certificates.estimateAddedSize(queued.links)
		d.links, queued.links = append(d.links, queued.links...), nil
	}
}
