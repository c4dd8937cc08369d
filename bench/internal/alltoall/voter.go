package alltoall

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// A message, and the log, is a sequence of entries with big-endian integers:
//
//	kind uint8 | sender uint16 | sequence uint32 | value size uint32 | value
//
// The value of a batch is a sequence of (size uint32 | bulletin). The other values are its SHA-256 digest.
const (
	kindBatch = iota + 1
	kindEcho
	kindReady
	// kindDelivery appears only in the log.
	kindDelivery

	entryHeaderSize = 11
)

type digest = [sha256.Size]byte

// instanceID names one batch. A sender's sequences are consecutive from 0.
type instanceID struct {
	sender   uint16
	sequence uint32
}

func appendEntry(buffer []byte, kind byte, id instanceID, value []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(append(buffer, kind), id.sender), id.sequence)
	return appendSized(buffer, value)
}

func appendSized(buffer, value []byte) []byte {
	return append(binary.BigEndian.AppendUint32(buffer, uint32(len(value))), value...)
}

// cutSized is the inverse of appendSized.
func cutSized(data []byte) (value, rest []byte, isComplete bool) {
	if len(data) < 4 || int(binary.BigEndian.Uint32(data)) > len(data)-4 {
		return nil, nil, false
	}
	end := 4 + int(binary.BigEndian.Uint32(data))
	return data[4:end], data[end:], true
}

// tally counts the first vote of each member.
type tally struct {
	hasVoted []bool
	counts   map[digest]int
}

func newTally(memberCount int) tally {
	return tally{hasVoted: make([]bool, memberCount), counts: map[digest]int{}}
}

// addVote returns the number of votes for voted.
func (t tally) addVote(member int, voted digest) int {
	if !t.hasVoted[member] {
		t.hasVoted[member] = true
		t.counts[voted]++
	}
	return t.counts[voted]
}

// instance is the state of one undelivered batch.
type instance struct {
	// batch is nil until its sender's copy arrives.
	batch           []byte
	batchDigest     digest
	echoes, readies tally
}

// output holds the effects of a voter. log is synced before message is sent to every peer
// and before bulletins are delivered.
type output struct {
	log, message []byte
	bulletins    [][]byte
}

// voter runs one instance of echo and ready for each batch. It does no I/O.
type voter struct {
	self, memberCount, faultBound, quorumSize int
	instances                                 map[instanceID]*instance
	// deliveredCounts holds each sender's next sequence to deliver.
	deliveredCounts []uint32
	// pendingBatch becomes this member's batch number nextSequence.
	pendingBatch []byte
	nextSequence uint32
	output       output
}

func newVoter(roster *evidence.Roster, self int) *voter {
	return &voter{
		self: self, memberCount: roster.GetMemberCount(), faultBound: roster.GetFaultBound(), quorumSize: roster.GetQuorumSize(),
		instances: map[instanceID]*instance{}, deliveredCounts: make([]uint32, roster.GetMemberCount()),
	}
}

func (v *voter) addBulletin(bulletin []byte) { v.pendingBatch = appendSized(v.pendingBatch, bulletin) }

// takeOutput closes the pending batch, and returns the effects since the previous call.
func (v *voter) takeOutput() (taken output) {
	if len(v.pendingBatch) > 0 {
		id := instanceID{sender: uint16(v.self), sequence: v.nextSequence}
		v.output.message = appendEntry(v.output.message, kindBatch, id, v.pendingBatch)
		v.handleEntry(v.self, kindBatch, id, v.pendingBatch)
		v.pendingBatch, v.nextSequence = v.pendingBatch[:0], v.nextSequence+1
	}
	taken, v.output = v.output, output{}
	return taken
}

// handleMessage does not retain message.
func (v *voter) handleMessage(peer int, message []byte) error {
	for len(message) > 0 {
		value, rest, isComplete := cutSized(message[min(len(message), entryHeaderSize-4):])
		if !isComplete {
			return fmt.Errorf("the message ends inside an entry of %d bytes", len(message))
		}
		kind, id := message[0], instanceID{sender: binary.BigEndian.Uint16(message[1:]), sequence: binary.BigEndian.Uint32(message[3:])}
		isBatch := kind == kindBatch && int(id.sender) == peer && len(value) > 0
		isVote := (kind == kindEcho || kind == kindReady) && int(id.sender) < v.memberCount && len(value) == sha256.Size
		if !isBatch && !isVote {
			return fmt.Errorf("entry has kind %d, sender %d and %d bytes, expected a vote or a batch of member %d",
				kind, id.sender, len(value), peer)
		}
		v.handleEntry(peer, kind, id, value)
		message = rest
	}
	return nil
}

func (v *voter) handleEntry(member int, kind byte, id instanceID, value []byte) {
	if id.sequence < v.deliveredCounts[id.sender] {
		return
	}
	state := v.instances[id]
	if state == nil {
		state = &instance{echoes: newTally(v.memberCount), readies: newTally(v.memberCount)}
		v.instances[id] = state
	}
	switch {
	case kind == kindBatch && state.batch == nil:
		state.batch, state.batchDigest = append(state.batch, value...), sha256.Sum256(value)
		v.output.log = appendEntry(v.output.log, kindBatch, id, value)
		v.sendVote(kindEcho, id, state.batchDigest[:])
	case kind == kindEcho && state.echoes.addVote(member, digest(value)) >= v.quorumSize,
		kind == kindReady && state.readies.addVote(member, digest(value)) > v.faultBound:
		if !state.readies.hasVoted[v.self] {
			v.sendVote(kindReady, id, value)
		}
	}
	if kind != kindEcho {
		v.deliverBatches(id.sender)
	}
}

func (v *voter) sendVote(kind byte, id instanceID, voted []byte) {
	v.output.log, v.output.message = appendEntry(v.output.log, kind, id, voted), appendEntry(v.output.message, kind, id, voted)
	v.handleEntry(v.self, kind, id, voted)
}

// deliverBatches delivers sender's next batches that have 2f+1 ready votes.
func (v *voter) deliverBatches(sender uint16) {
	for {
		id := instanceID{sender: sender, sequence: v.deliveredCounts[sender]}
		state := v.instances[id]
		if state == nil || state.batch == nil || state.readies.counts[state.batchDigest] <= 2*v.faultBound {
			return
		}
		v.output.log = appendEntry(v.output.log, kindDelivery, id, state.batchDigest[:])
		for bulletin, rest, isComplete := cutSized(state.batch); isComplete; bulletin, rest, isComplete = cutSized(rest) {
			v.output.bulletins = append(v.output.bulletins, bulletin)
		}
		delete(v.instances, id)
		v.deliveredCounts[sender]++
	}
}
