package node

import (
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/admission"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// maxGroupedSize excludes long submissions, which would delay their group, and whose signatures are the smaller cost.
const maxGroupedSize = 4 << 10

// submissionGroups verifies the submissions that arrive together as one batch, which halves a
// relay's largest cost when it is busy. No submission waits for another one to arrive.
type submissionGroups struct {
	node *Node

	mutex sync.Mutex
	// next collects submissions while a goroutine verifies current. Either may be nil.
	current, next *submissionGroup
}

type submissionGroup struct {
	peers    []int
	messages []wire.Message
	// isValid is set before done is closed.
	isValid bool
	done    chan struct{}
}

// tryHandle passes submit, of size bytes, to the engine if it is valid together with its group.
// Otherwise it returns false, and the caller must verify submit alone.
func (s *submissionGroups) tryHandle(peer int, submit *wire.Submit, size int) bool {
	mayJoin := func(budgets *admission.Controller, now time.Duration) bool {
		return budgets.MayVerifyInGroup(now, peer)
	}
	// A group charges each signature, but those that witnesses forward are mostly cached.
	if size > maxGroupedSize || len(submit.Locks) > 0 || submit.GetSender(peer) != peer || !queryBudgets(s.node.inboxes, mayJoin) {
		return false
	}
	s.mutex.Lock()
	isLeader := s.next == nil
	if isLeader {
		s.next = &submissionGroup{done: make(chan struct{})}
	}
	group, previous := s.next, s.current
	group.peers = append(group.peers, peer)
	group.messages = append(group.messages, submit)
	s.mutex.Unlock()
	if isLeader {
		s.runGroup(group, previous)
	}
	<-group.done
	return group.isValid
}

func (s *submissionGroups) runGroup(group, previous *submissionGroup) {
	defer close(group.done)
	if previous != nil {
		<-previous.done
	}
	s.mutex.Lock()
	s.current, s.next = group, nil
	s.mutex.Unlock()
	group.isValid = s.node.verifier.Prepare(group.messages...).Run() == nil
	if group.isValid {
		s.node.driver.applyInput(func(engine *broadcast.Engine, now broadcast.Now) {
			for index, message := range group.messages {
				engine.Step(now, group.peers[index], message)
			}
		})
	}
}
