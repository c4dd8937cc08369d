package byzantine

import (
	"crypto/rand"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// holdBulkBatches relays at full speed, but delays each batch from chain.BulkBatchSize on, and thus its sender's later ones.
// The delay is just below half of a block lifetime, after which even full blocks no longer excuse it.
func holdBulkBatches(m *member) {
	delay := m.roster.Limits.BlockLifetime * 44 / 100
	handleSubmit := func(peer int, data []byte) { _ = m.handle(peer, data) } // An invalid message is dropped.
	isBulk := func(entry evidence.Entry) bool { return chain.GetPayloadSize(entry) >= chain.BulkBatchSize }
	held := newDelayQueue(m, handleSubmit)
	m.usesForwarders = true
	filterReceived(m, func(peer int, submit *wire.Submit) bool {
		index := slices.IndexFunc(submit.Entries, isBulk)
		if index < 0 {
			return true
		}
		held.enqueue(peer, wire.Append(nil, &wire.Submit{Entries: submit.Entries[index:]}), delay)
		if index > 0 {
			handleSubmit(peer, wire.Append(nil, &wire.Submit{Entries: submit.Entries[:index]}))
		}
		return false
	})
}

// fillBlocks keeps three turns of valid batches queued at each honest relay. They are just below
// chain.BulkBatchSize, so they compete with the honest members' small batches, and precede their bulk ones.
func fillBlocks(m *member) {
	const batchCount, bodySize, retryInterval = 3 * chain.SmallBatchesPerTurn, chain.BulkBatchSize - 1<<10, 2 * time.Second
	var (
		lastSequence uint64
		submittedAt  time.Time
	)
	d, body, lastRelay := m.getDraws(), make([]byte, bodySize), noMember
	rand.Read(body)
	takeOverChain(m, cycleInterval, func(c *ownChain, head evidence.Head) {
		relay := d.findRelay()
		if !slices.Contains(m.honest, relay) {
			return
		}
		if relay != lastRelay || time.Since(submittedAt) > retryInterval {
			lastSequence = 0
		}
		var submit wire.Submit
		for sequence := max(lastSequence, head.LastSequence) + 1; sequence <= head.LastSequence+batchCount; sequence++ {
			submit.Entries = append(submit.Entries, c.getBatch(head, sequence-head.LastSequence, body))
		}
		if len(submit.Entries) > 0 {
			lastSequence, submittedAt, lastRelay = head.LastSequence+batchCount, time.Now(), relay
			m.sendMessage(&submit, relay)
			m.actionCount.Add(1)
		}
	})
}
