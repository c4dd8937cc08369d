//go:build !race

package model

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/durable"
)

// replay runs one execution of the model on the product's voters too.
type replay struct {
	config *Config
	state
	signed   *productLinks
	products []*productVoter
	steps    []step
}

func TestProductVotersFollowTheModel(t *testing.T) {
	walkCount := uint64(300)
	if *isDeep {
		walkCount *= 100
	}
	for name, config := range map[string]Config{
		"n=4, long Byzantine history":            addLongBatches(buildByzantineSender(4, 1, 6, 2)),
		"n=4, long honest history":               addBackups(buildHonestSender(4, 0, 7, 4), 2),
		"n=7, Byzantine sender and voter, wipes": addBackups(buildByzantineSender(7, 1, 5, 6), 2),
		"n=7, honest sender, Byzantine voter":    addBackups(buildHonestSender(7, 1, 6, 6), 2),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checker := Checker{Config: config}
			for seed := range walkCount {
				if err := checker.runWalk(rand.New(rand.NewPCG(seed, 0))); err != nil {
					t.Fatal(err)
				}
				r := newReplay(t, &config, checker.drawHistory(rand.New(rand.NewPCG(seed, 0))))
				for _, next := range checker.path {
					if err := cmp.Or(r.applyToBoth(next), r.offerRefusedEntries(next.voter)); err != nil {
						t.Fatalf("seed %d: %v\n%s", seed, err, r.describeExecution())
					}
				}
			}
		})
	}
}

func newReplay(t *testing.T, config *Config, links history) *replay {
	t.Helper()
	r := &replay{config: config, state: newState(config, links), signed: &productLinks{Fixture: roletest.New(t, 4)}}
	r.signed.addLinks(&r.history)
	for range config.getVoterCount() {
		product := &productVoter{productLinks: r.signed}
		product.startVoter(durable.Locks{})
		r.products = append(r.products, product)
	}
	return r
}

// applyToBoth returns an error unless the product casts the model's vote, and reaches the model's state.
func (r *replay) applyToBoth(next step) error {
	if !slices.Contains(r.appendSteps(nil, r.config), next) || r.isIgnored(next) {
		return nil
	}
	r.steps = append(r.steps, next)
	product, current := r.products[next.voter], &r.voters[next.voter].disk
	expectsVote, isVoteRelevant := r.predictVote(next)
	hasVoted := r.applyToProduct(product, next)
	product.syncWrite()
	r.applyStep(r.config, next)
	r.signed.addLinks(&r.history)
	actual := product.readDisk(&r.history)
	if r.config.IsSenderByzantine && (next.kind == restartIntact || next.kind == restartFromBackup) {
		// A start takes each stored proof of two ready entries for a fork, as if a Byzantine answer had reported both.
		current.forkIncarnation = max(current.forkIncarnation, actual.forkIncarnation)
	}
	if isVoteRelevant && hasVoted != expectsVote || r.normalizeDisk(actual) != r.normalizeDisk(*current) {
		return fmt.Errorf("the product has vote %t and state %+v, expected %t and %+v", hasVoted, actual, expectsVote, *current)
	}
	return nil
}

// offerRefusedEntries applies each step of a voter that the model refuses without a change. An execution records none of those.
func (r *replay) offerRefusedEntries(voter uint8) error {
	for _, next := range r.appendSteps(nil, r.config) {
		if isAccepted, isRelevant := r.predictVote(next); next.voter != voter || isAccepted || !isRelevant {
			continue
		}
		after := r.state
		if after.applyStep(r.config, next); after == r.state {
			if err := r.applyToBoth(next); err != nil {
				return err
			}
		}
	}
	return nil
}

// predictVote returns the model's vote in next. A further vote on an opening entry that has an echo certificate has no effect.
func (r *replay) predictVote(next step) (isAccepted, isRelevant bool) {
	copied := r.voters[next.voter].disk
	switch subject := r.links[next.operand].subject; next.kind {
	case echoSubject:
		return r.echoSubject(r.config, &copied, subject), !r.isOpening(subject) || !r.echoCertified.containsIndex(subject)
	case acceptReady:
		return rules{r.config, &r.history}.acceptReady(&copied, next.operand), true
	}
	return false, false
}

// normalizeDisk erases what decides no vote: the released locks, and which opening entries are promised if there
// are two or one of their number has an echo certificate. The result has the promised number in releasedLocks.
func (r *replay) normalizeDisk(d disk) disk {
	promise := rules{r.config, &r.history}.getPromise(&d)
	isSettled := d.promises.getSize() > 1
	for subject := range r.echoCertified.iterateIndexes() {
		isSettled = isSettled || r.isOpening(subject) && r.links[subject].incarnation == promise
	}
	if d.releasedLocks = set(promise); isSettled {
		d.promises = 0
	}
	return d
}

func (r *replay) applyToProduct(product *productVoter, next step) (hasVoted bool) {
	switch operand := r.links[next.operand]; next.kind {
	case echoSubject:
		product.receiveLinks(r.links[operand.parent].chain & r.readySigned)
		return product.voter.AcceptEntry(r.signed.links[next.operand].Subject)
	case acceptReady:
		product.receiveLinks(operand.chain)
		return product.voter.AcceptEntry(r.signed.links[next.operand].Ready)
	case certifyLink:
		product.certifyChain(operand.chain)
	case copyDisk:
		product.backup = copyLocks(product.stored)
	case restartIntact:
		product.startVoter(product.stored)
	case restartWiped:
		product.startVoter(durable.Locks{})
	case restartFromBackup:
		product.startVoter(product.backup)
	case mergeHonestAnswer:
		product.mergeSummary(r.products[next.operand].merger.Summarize(productSender), &r.voters[next.operand].disk)
	case mergeByzantineAnswer:
		answer := r.buildByzantineAnswer(next.operand)
		product.mergeSummary(r.signed.buildSummary(&answer), &answer)
	}
	return false
}

// isIgnored reports whether the product discards the message of next, which to the model is a lost message: an entry
// that the head includes or excludes, or an opening entry whose chain is not signed.
func (r *replay) isIgnored(next step) bool {
	if next.kind != echoSubject && next.kind != acceptReady {
		return false
	}
	head, entry := r.links[r.voters[next.voter].certified.getLast()], r.links[next.operand]
	switch {
	case next.kind == acceptReady:
		return entry.incarnation < head.incarnation || entry.chain.getSize() <= head.chain.getSize()
	case r.isOpening(next.operand):
		return entry.incarnation <= head.incarnation || !r.isChainSigned(entry.parent)
	}
	return false
}

func (r *replay) describeExecution() string {
	var lines []string
	for index := range (r.getAll() &^ newSet(root)).iterateIndexes() {
		lines = append(lines, r.describeLink(index))
	}
	for _, applied := range r.steps {
		lines = append(lines, applied.String())
	}
	return strings.Join(lines, "\n")
}
