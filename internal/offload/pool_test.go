package offload

import (
	"bytes"
	"reflect"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const self, peer, now = 0, 1, evidence.Time(1_800_000_000 * time.Second)

// signLocks returns an opening link of sender and a batch for each of bodySizes, all with certificates.
func signLocks(group *testroster.Group, sender int, bodySizes ...int) (locks []evidence.Delivery) {
	var head evidence.Head
	for index := range len(bodySizes) + 1 {
		var subject evidence.Entry = group.SignOpening(sender, 1, evidence.Head{})
		if index > 0 {
			subject = group.SignBatch(sender, head, now, evidence.Content{Body: bytes.Repeat([]byte{byte(index)}, bodySizes[index-1])})
		}
		link := group.SignLink(head, subject, group.Certify(now, subject))
		head, locks = link.GetHead(), append(locks, evidence.Delivery{Link: link, Certificate: group.Certify(now, link.Ready)})
	}
	return locks
}

func requireOriginals(t *testing.T, pool *Pool, stubs, expected []evidence.Delivery) {
	t.Helper()
	loaded, err := pool.LoadLinks(stubs)
	if err != nil || !bytes.Equal(evidence.AppendDeliveries(nil, loaded), evidence.AppendDeliveries(nil, expected)) {
		t.Fatalf("the loaded links differ from the originals, with error %v", err)
	}
}

func TestStubsHaveTheSizesOfTheirOriginalsAndLoadThem(t *testing.T) {
	for _, group := range []*testroster.Group{testroster.NewGroup(4), testroster.NewThreePhaseGroup(4)} {
		pool, locks := NewPool(group.Roster, self, disktest.CreateMemoryFile), signLocks(group, peer, 1, pageSize, evidence.MaxBodySize)
		stubs := pool.OffloadLinks(locks)
		for index, stub := range stubs {
			if IsStubEntry(stub.Subject) != (index > 1) || !IsStubCertificate(stub.Certificate) ||
				IsStubCertificate(stub.Echo) == group.IsTwoPhase() ||
				chain.EstimateSize(stub) != chain.EstimateSize(locks[index]) || stub.GetHead() != locks[index].GetHead() {
				t.Errorf("the stub of link %d is %+v", index, stub)
			}
		}
		stats := pool.GetStats()
		if again := pool.OffloadLinks(locks); pool.GetStats() != stats || again[3].Subject != stubs[3].Subject {
			t.Error("a second copy of the links has other stubs")
		}
		requireOriginals(t, pool, stubs, locks)
	}
}

func TestOwnBatchesAndConfirmationsStayInMemory(t *testing.T) {
	group := testroster.NewGroup(4)
	link := signLocks(group, self, pageSize)[1]
	link.Certificate = group.Confirm(now, link.Ready)
	if stub := NewPool(group.Roster, self, disktest.CreateMemoryFile).OffloadLink(link); stub != link {
		t.Errorf("the result is %+v, expected %+v", stub, link)
	}
}

func TestEveryFieldOfLinksInAMessageIsLoaded(t *testing.T) {
	group := testroster.NewGroup(4)
	pool, locks := NewPool(group.Roster, self, disktest.CreateMemoryFile), signLocks(group, peer, pageSize)
	stubs := pool.OffloadLinks(locks)
	for _, message := range []wire.Message{&wire.Block{}, &wire.Submit{}, &wire.Supply{}, &wire.LockReply{}} {
		for field, value := range reflect.ValueOf(message).Elem().Fields() {
			if field.Type != reflect.TypeOf(stubs) {
				continue
			}
			value.Set(reflect.ValueOf(stubs))
			loaded, err := pool.LoadMessage(message)
			links := reflect.ValueOf(loaded).Elem().FieldByName(field.Name).Interface().([]evidence.Delivery)
			if err != nil || len(links) != len(locks) || slices.ContainsFunc(links, HasStub) || !HasStub(stubs[1]) {
				t.Errorf("%s of %T is %+v with error %v, expected a copy without stubs", field.Name, message, links, err)
			}
		}
	}
}

func TestLinksStayInMemoryWhileTheDiskIsFull(t *testing.T) {
	group := testroster.NewGroup(4)
	pool, locks := NewPool(group.Roster, self, func() (disk.File, error) { return nil, syscall.ENOSPC }), signLocks(group, peer, pageSize)
	if stubs := pool.OffloadLinks(locks); !slices.Equal(stubs, locks) {
		t.Errorf("the result is %+v, expected %+v", stubs, locks)
	}
}

func TestDamagedObjectFailsItsLoadUntilItIsOffloadedAgain(t *testing.T) {
	group := testroster.NewGroup(4)
	pool, locks := NewPool(group.Roster, self, disktest.CreateMemoryFile), signLocks(group, peer, 2*pageSize)[1:]
	stubs := pool.OffloadLinks(locks)
	if _, err := pool.file.file.WriteAt([]byte{0xff}, pageSize); err != nil {
		t.Fatal(err)
	} else if _, err := pool.LoadLinks(stubs); err == nil {
		t.Fatal("the load of a damaged payload has succeeded")
	}
	pool.OffloadLinks(locks)
	requireOriginals(t, pool, stubs, locks)
}

func TestPagesOfCollectedStubsAreReusedAndTheFileIsFreed(t *testing.T) {
	group := testroster.NewGroup(4)
	pool, kept := NewPool(group.Roster, self, disktest.CreateMemoryFile), signLocks(group, peer, pageSize)
	waitForRecords := func(expectedCount int) (pageCount uint32) {
		for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); runtime.GC() {
			pool.mutex.Lock()
			count, pageCount := len(pool.records), pool.file.pageCount
			if pool.mutex.Unlock(); count == expectedCount {
				return pageCount
			}
		}
		t.Fatalf("the pool does not reach %d records", expectedCount)
		return 0
	}
	stubs := pool.OffloadLinks(kept)
	for size := range 10 {
		pool.OffloadLinks(signLocks(group, 2, 10*pageSize+size))
		if pageCount := waitForRecords(3); pageCount > 17 {
			t.Fatalf("the file has %d pages, expected the 17 of two chains", pageCount)
		}
	}
	requireOriginals(t, pool, stubs, kept)
	if waitForRecords(0); pool.file.file != nil {
		t.Error("the file is open without a record")
	}
}
