package node

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/jsonline"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// equivocationsName is that of an epoch's directory of proofs.
const equivocationsName = "equivocations"

// equivocationLog keeps one proof against each member for as long as the member keeps the node key that signed it.
// The engine forgets its proofs with its epoch, so the log has its own files, and spreads the proofs of earlier epochs.
type equivocationLog struct {
	node  *Node
	mutex sync.Mutex
	// proofs is keyed by the member's index in the node's roster.
	proofs map[int]*loggedProof
}

type loggedProof struct {
	evidence.Equivocation
	part *history.Part
	// isStored belongs to storeProofs, whose calls do not overlap.
	isStored bool
}

// openEquivocationLog omits the files that are unreadable or invalid. The peers then supply their proofs.
func openEquivocationLog(node *Node) *equivocationLog {
	log := &equivocationLog{node: node, proofs: map[int]*loggedProof{}}
	for _, part := range node.history.ListParts() {
		directory := filepath.Join(part.Directory, equivocationsName)
		files, _ := os.ReadDir(directory)
		for _, file := range files {
			text, _ := textfile.Read(filepath.Join(directory, file.Name()))
			if equivocation, err := part.File.Roster.VerifyEquivocationProof(text); err == nil {
				log.addProof(&loggedProof{Equivocation: equivocation, part: part, isStored: true})
			}
		}
	}
	return log
}

// findMember returns the index in the node's roster of the member that still has the key of the sender of entry.
func (l *equivocationLog) findMember(part *history.Part, entry evidence.Entry) (member int, isFound bool) {
	signer := part.File.Roster.Members[entry.GetHeader().Sender]
	member, isFound = l.node.roster.FindMember(signer.Name)
	return member, isFound && l.node.roster.Members[member].NodeKey == signer.NodeKey
}

func (l *equivocationLog) addProof(proof *loggedProof) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if member, isFound := l.findMember(proof.part, proof.First); isFound && l.proofs[member] == nil {
		l.proofs[member] = proof
	}
}

// recordProofs takes the proofs of the node's engine.
func (l *equivocationLog) recordProofs(engine *broadcast.Engine) {
	for member := range l.node.roster.Members {
		if proof := engine.GetStreamStatus(member).Equivocation; proof != nil && l.getProof(member) == nil {
			l.addProof(&loggedProof{Equivocation: *proof, part: l.node.history.ListParts()[l.node.roster.Epoch-1]})
		}
	}
}

func (l *equivocationLog) getProof(member int) *loggedProof {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.proofs[member]
}

// handleComparison takes a peer's proof of part's epoch, and returns the number of signatures that it has checked.
func (l *equivocationLog) handleComparison(part *history.Part, message *wire.Comparison) (signatureCount int, _ error) {
	entries := message.Entries
	hasPayload := func(entry evidence.Entry) bool {
		batch, isBatch := entry.(*evidence.Batch)
		return isBatch && batch.Payload != nil
	}
	if len(entries) != 2 || !evidence.EntriesConflict(entries[0], entries[1]) || slices.ContainsFunc(entries, hasPayload) {
		return 0, fmt.Errorf("proof of equivocation has %d entries, expected 2 that conflict and have no payloads", len(entries))
	}
	if member, isFound := l.findMember(part, entries[0]); !isFound || l.getProof(member) != nil {
		return 0, nil
	}
	roster := part.File.Roster
	if !roster.VerifySignatures([]evidence.SignatureCheck{roster.BuildEntryCheck(entries[0]), roster.BuildEntryCheck(entries[1])}) {
		return len(entries), fmt.Errorf("proof of equivocation: %w", evidence.ErrInvalidSignature)
	}
	l.addProof(&loggedProof{Equivocation: evidence.Equivocation{First: entries[0], Second: entries[1]}, part: part})
	return len(entries), nil
}

// runGossip stores the new proofs, and sends each peer in turn a random proof of an earlier epoch.
func (l *equivocationLog) runGossip(ctx context.Context) {
	l.node.visitPeersInTurn(ctx, func(peer int) {
		l.node.driver.inspectEngine(l.recordProofs)
		if earlier := l.storeProofs(); len(earlier) > 0 {
			proof := earlier[rand.IntN(len(earlier))]
			message := &wire.Comparison{Entries: []evidence.Entry{proof.First, proof.Second}}
			l.node.send(peer, wire.Append(encodeBackfillPrefix(proof.part), message))
		}
	})
}

// storeProofs returns the proofs of earlier epochs. After a failed write, its next call tries again.
func (l *equivocationLog) storeProofs() (earlier []*loggedProof) {
	for member := range l.node.roster.Members {
		proof := l.getProof(member)
		if proof == nil {
			continue
		}
		roster := proof.part.File.Roster
		if !proof.isStored {
			text, err := jsonline.Marshal(roster.BuildEquivocationProof(proof.Equivocation))
			name := fmt.Sprintf("member-%d.json", proof.First.GetHeader().Sender)
			if err == nil {
				err = textfile.Store(filepath.Join(proof.part.Directory, equivocationsName, name), text)
			}
			proof.isStored = err == nil
			l.node.service.writeFailures.RecordResult(l.node.logger, "a proof of equivocation", err)
		}
		if roster.Epoch < l.node.roster.Epoch {
			earlier = append(earlier, proof)
		}
	}
	return earlier
}
