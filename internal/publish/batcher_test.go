package publish

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
)

func TestOnlyUnsentRequestExpiresAsOverload(t *testing.T) {
	queue := newTestedPublisher()
	sent, unsent, recent := queueRequest(t, queue, "a", "b"), queueRequest(t, queue, "c"), queueRequest(t, queue, "d")
	proposeFirstItem(queue)
	peeked := slices.Clone(queue.queue)
	// No batch is proposed, and the request at the front of the queue stays.
	queue.refuseUnsent(sent)
	unsent.sendTimer.Reset(0)
	<-unsent.done
	if !errors.Is(unsent.err, nodeerror.ErrOverloaded) || sent.err != nil || recent.err != nil {
		t.Errorf("errors are %v, %v and %v, expected only the first to be ErrOverloaded",
			unsent.err, sent.err, recent.err)
	}
	if actual, expected := queue.queuedBytes.Load(), int64(2*len(recent.encoded)); actual != expected {
		t.Errorf("queuedBytes is %d, expected %d", actual, expected)
	}
	if queue.hasPrefix(peeked[:2]) || !queue.hasPrefix(peeked[:1]) {
		t.Error("hasPrefix does not tell the segments with the refused request from those without it")
	}
}

func TestEncodeItemsKeepsBodiesAndDrawsDistinctSalts(t *testing.T) {
	bodies := [][]byte{[]byte("halt"), {}, []byte("resume")}
	contents := []evidence.Content{{Body: bodies[0]}, {Body: bodies[1], ID: "empty"}, {Body: bodies[2], Topic: "halt"}}
	encoded := &request{items: []item{{contentIndex: 0}, {contentIndex: 1}, {contentIndex: 2}}}
	encoded.encodeItems(contents, 0)
	salts := map[[16]byte]bool{}
	err := evidence.ScanPayload(encoded.encoded, func(index int, bulletin evidence.Bulletin) bool {
		salts[bulletin.Salt] = true
		if !bytes.Equal(bulletin.Body, bodies[index]) || !bytes.Equal(contents[index].Body, bodies[index]) {
			t.Errorf("body %d is %q in the payload and %q in contents, expected %q",
				index, bulletin.Body, contents[index].Body, bodies[index])
		}
		return true
	})
	if err != nil || len(salts) != len(bodies) {
		t.Errorf("payload has %d distinct salts and error %v, expected %d and none", len(salts), err, len(bodies))
	}
}
