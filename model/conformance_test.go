//go:build !race

package model

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// replay runs one execution of the model on the product's voters too.
type replay struct {
	*productLinks
	state
	products []*productVoter
	steps    []step
	// lockedAt has, by voter and link, the time of a lock's adoption, or 0 if it is delivered or precedes the end of a rejoin.
	lockedAt [maxVoterCount][maxLinkCount]evidence.Time
}

func TestProductVotersFollowTheModel(t *testing.T) {
	for name, config := range map[string]Config{
		"n=4, Byzantine":        buildWalkConfig(4, 1),
		"n=4, wipes":            buildWalkConfig(4, 0),
		"n=7, Byzantine, wipes": buildWalkConfig(7, 1),
		"n=7, two Byzantine":    buildWalkConfig(7, 2),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range scaleWalkCount(300) {
				random := rand.New(rand.NewPCG(seed, 0))
				config.Parents, config.Stamps = drawParents(random), nil
				for range config.Parents {
					config.Stamps = append(config.Stamps, uint8(1+random.IntN(3)))
				}
				r := newReplay(t, newRules(config))
				if err := r.runWalk(random); err != nil {
					t.Fatalf("seed %d, parents %v, stamps %v: %v\n%v", seed, config.Parents, config.Stamps, err, r.steps)
				}
			}
		})
	}
}

func newReplay(t *testing.T, table *rules) *replay {
	t.Helper()
	r := &replay{productLinks: newProductLinks(t, table)}
	for range table.voterCount {
		product := &productVoter{productLinks: r.productLinks}
		product.backup.head = r.root.GetHead()
		product.startVoter(product.backup)
		r.products = append(r.products, product)
	}
	return r
}

// runWalk follows each step of a random execution with a random item, which the voter most often refuses.
func (r *replay) runWalk(random *rand.Rand) error {
	path, err := r.table.runWalk(random)
	for _, next := range path {
		kind := []stepKind{echoLink, readyLink}[random.IntN(2)]
		probe := step{kind, next.voter, random.IntN(maxLinkCount), 1 + uint8(random.IntN(int(r.table.RoundCount)))}
		if err = cmp.Or(err, r.applyToBoth(next), r.applyProbe(probe)); err != nil {
			break
		}
	}
	return err
}

// applyProbe skips an accepted echo, which would outbid the rest of the execution.
func (r *replay) applyProbe(probe step) error {
	if probe.kind == echoLink && r.table.acceptsEcho(&r.voters[probe.voter], probe.operand, probe.round) {
		return nil
	}
	return r.applyToBoth(probe)
}

// applyToBoth returns an error unless the product casts the model's vote, and reaches the model's locks.
func (r *replay) applyToBoth(next step) (err error) {
	isExpiredReady := next.kind == readyLink && next.round <= r.expiredRound
	if !isExpiredReady && !r.table.isEnabled(&r.state, next) {
		return nil
	}
	r.steps = append(r.steps, next)
	product, current := r.products[next.voter], &r.voters[next.voter]
	before := current.locks
	r.setTime(r.getStepTime(len(r.steps)))
	if r.Member.VoterState = wire.VoterRejoined; current.isRejoining || next.kind >= losePower {
		r.Member.VoterState = wire.VoterIntact
	}
	switch next.kind {
	case echoLink:
		err = r.compareEchoes(product, next)
	case readyLink:
		err = r.compareReady(product, next, isExpiredReady)
	case mergeAnswer:
		r.table.ApplyStep(&r.state, next)
		if wasMerged, isMerged := product.mergeAnswer(r.products[next.operand]); !isMerged || wasMerged && before != current.locks {
			err = fmt.Errorf("the answer counts as merged: %t before its links and %t after them", wasMerged, isMerged)
		}
	default:
		r.table.ApplyStep(&r.state, next)
		r.applyToProduct(product, next)
		r.adoptRevivedLocks(next)
	}
	if actual := product.readLocks(); err == nil && actual != current.locks {
		return fmt.Errorf("the product has locks %v, expected %v", actual, current.locks)
	}
	return cmp.Or(err, r.compareLockedHead(next.voter, before))
}

// adoptRevivedLocks follows a restart. The disk's records at delivered heights are ignored, so a child of the delivered
// head returns if only a rival of that head had removed it. To the model, the voter adopts its certificate again.
func (r *replay) adoptRevivedLocks(last step) {
	product := r.products[last.voter]
	if last.kind != losePower && last.kind != restartFromBackup || product.getDeliveredHead() < 0 {
		return
	}
	for link, round := range product.readLocks() {
		if round > 0 && r.voters[last.voter].locks[link] == 0 && r.certificates[link]&newSet(round) != 0 {
			r.table.ApplyStep(&r.state, step{adoptLink, last.voter, link, round})
			r.table.ApplyStep(&r.state, step{kind: syncDisk, voter: last.voter})
		}
	}
}

func (r *replay) getStepTime(stepCount int) evidence.Time {
	return r.convertRound(0).Add(time.Duration(stepCount) * time.Second)
}

// compareLockedHead checks the complete answer for the time of 10 steps ago. before has the voter's locks before the last step.
func (r *replay) compareLockedHead(voterIndex int, before rounds) error {
	expected, queryTime, lockedAt := r.root, r.getStepTime(len(r.steps)-10), &r.lockedAt[voterIndex]
	for link, round := range r.voters[voterIndex].locks {
		if round == infiniteRound || r.Member.VoterState != wire.VoterRejoined {
			lockedAt[link] = 0
		} else if before[link] == 0 {
			lockedAt[link] = r.getStepTime(len(r.steps))
		}
		if round > 0 && lockedAt[link] <= queryTime {
			expected = r.links[link]
		}
	}
	if actual := r.products[voterIndex].state.GetLockedHead(roletest.Sender, queryTime); actual != expected.GetHead() {
		return fmt.Errorf("the product's answer has height %d, expected %d", actual.Height, expected.Ready.Height)
	}
	return nil
}

func (r *replay) applyToProduct(product *productVoter, next step) {
	switch next.kind {
	case adoptLink, deliverLink:
		product.ledger.AbsorbLinks(r.certifyChain(next.operand, next.round))
	case syncDisk, finishRejoin:
		product.syncWrite()
	case copyDisk:
		product.backup = product.disk
	case losePower:
		product.startVoter(product.disk)
	case restartWiped:
		product.startVoter(productDisk{head: r.root.GetHead()})
	case restartFromBackup:
		product.startVoter(product.backup)
	default:
	}
}

// compareEchoes sends a repetition, or a fresh link after its fresh ancestors.
func (r *replay) compareEchoes(product *productVoter, next step) error {
	r.setTime(r.convertRound(next.round))
	var items wire.Items
	var links []int
	for link := next.operand; link >= 0 && r.table.Stamps[link] == next.round; link = r.table.Parents[link] {
		links, items.Proposed = slices.Insert(links, 0, link), slices.Insert(items.Proposed, 0, r.links[link])
	}
	if links == nil {
		links = []int{next.operand}
		items.Repetitions = []wire.Repetition{{Sender: roletest.Sender, Ready: r.links[next.operand].Ready.Digest}}
	}
	var expected []bool
	for _, next.operand = range links {
		isAccepted := r.table.acceptsEcho(&r.voters[next.voter], next.operand, next.round)
		if r.voters[next.voter].locks[next.operand] == infiniteRound {
			isAccepted = items.Proposed == nil && next.operand == product.getDeliveredHead()
		}
		expected = append(expected, isAccepted)
		r.table.ApplyStep(&r.state, next)
	}
	return r.compareVote(product, next.voter, items, expected)
}

// compareReady sends the item at the last time of its round, or at the first time after that.
func (r *replay) compareReady(product *productVoter, next step, isExpired bool) error {
	round, current := r.convertRound(next.round), &r.voters[next.voter]
	isAccepted := !isExpired && r.table.acceptsReady(current, next.operand, next.round)
	if current.locks[next.operand] == infiniteRound {
		isAccepted = next.operand == product.getDeliveredHead()
	}
	r.setTime(round.Add(r.Limits.BlockLifetime))
	if !isExpired {
		r.setTime(r.GetTime() - 1)
	}
	if isAccepted && !isExpired {
		r.table.ApplyStep(&r.state, next)
	}
	confirmation := wire.Confirmation{Sender: roletest.Sender, Ready: r.links[next.operand].Ready.Digest, Round: round}
	return r.compareVote(product, next.voter, wire.Items{Confirmations: []wire.Confirmation{confirmation}}, []bool{isAccepted})
}

func (r *replay) compareVote(product *productVoter, voterIndex int, items wire.Items, expected []bool) error {
	vote, hasSynced := product.requestVote(items)
	if hasSynced {
		r.table.ApplyStep(&r.state, step{kind: syncDisk, voter: voterIndex})
	}
	for index, isAccepted := range expected {
		if vote == nil || vote.Vote.Accepts(index) != isAccepted {
			return fmt.Errorf("the product's vote is %+v, expected the verdicts %v", vote, expected)
		}
	}
	return nil
}
