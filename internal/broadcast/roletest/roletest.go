// Package roletest is the fixture of the roles' tests: one member, its clock, its writes, and the entries of its peers.
package roletest

import (
	"encoding/binary"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/commit"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/offload"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// The members of a group of four. Self is the tested one, and a test plays the others.
const (
	Self = iota
	Sender
	Relay
	Other
)

// epoch is the trusted time at counter 0.
const epoch = evidence.Time(1_800_000_000 * time.Second)

// Fixture is member Self of a group, which reaches all peers and has exact trusted time.
type Fixture struct {
	*testroster.Group
	T      testing.TB
	Member *local.Member
	Writes *commit.Queue
	// serial makes all entries and certificates distinct.
	serial uint64
}

// New returns a Fixture of a group with memberCount members and the default limits.
func New(tb testing.TB, memberCount int) *Fixture {
	tb.Helper()
	return NewInGroup(tb, testroster.NewGroup(memberCount))
}

// NewInGroup returns a Fixture of group.
func NewInGroup(tb testing.TB, group *testroster.Group) *Fixture {
	tb.Helper()
	f := &Fixture{Group: group, T: tb, Writes: commit.NewQueue()}
	f.Member = local.NewMember(f.Roster, Self, f.NodeKeys[Self], [32]byte{}, local.Now{HasTime: true})
	f.Member.RelayTimeout = f.Member.Timing.MinTimeout
	for peer := range group.GetMemberCount() {
		f.Member.SetReachable(peer, true)
	}
	f.AdvanceTime(time.Hour)
	return f
}

// AdvanceTime moves the counter and the trusted time by duration.
func (f *Fixture) AdvanceTime(duration time.Duration) {
	now := &f.Member.Now
	now.Counter += duration
	now.Time = evidence.Interval{Earliest: epoch.Add(now.Counter), Latest: epoch.Add(now.Counter)}
}

// UseOffloadPool gives the member a pool with a file in memory.
func (f *Fixture) UseOffloadPool() {
	f.Member.OffloadPool = offload.NewPool(f.Roster, Self, disktest.CreateMemoryFile)
}

// GetTime returns the trusted time.
func (f *Fixture) GetTime() evidence.Time { return f.Member.Now.Time.Earliest }

// RunTicks calls tick after each TickInterval of duration.
func (f *Fixture) RunTicks(duration time.Duration, tick func()) {
	for end := f.Member.Now.Counter + duration; f.Member.Now.Counter < end; tick() {
		f.AdvanceTime(f.Member.Timing.TickInterval)
	}
}

// SyncWrite takes and confirms the next write.
func (f *Fixture) SyncWrite() commit.Write {
	f.Writes.TakeWrite()
	return f.Writes.ConfirmSync()
}

// BuildOpening returns a new opening entry of sender after parent, which is nil for the empty chain.
func (f *Fixture) BuildOpening(sender int, incarnation uint64, parent *evidence.Link) *evidence.Opening {
	f.serial++
	opening := &evidence.Opening{Header: evidence.Header{Sender: sender, Incarnation: incarnation}, Predecessor: GetHead(parent).Position}
	binary.BigEndian.PutUint64(opening.Nonce[8:], f.serial)
	f.SignEntry(opening, f.NodeKeys[sender])
	return opening
}

// BuildBatch returns a new batch after parent, with one bulletin for each of bodySizes.
func (f *Fixture) BuildBatch(parent *evidence.Link, bodySizes ...int) *evidence.Batch {
	var contents []evidence.Content
	for _, size := range bodySizes {
		contents = append(contents, evidence.Content{Body: make([]byte, size)})
	}
	f.serial++
	return f.SignBatch(parent.Ready.Sender, parent.GetHead(), f.GetTime()-evidence.Time(f.serial), contents...)
}

// BuildLink appends subject to parent with a new stamp, which has just begun.
func (f *Fixture) BuildLink(parent *evidence.Link, subject evidence.Entry) *evidence.Link {
	f.serial++
	return f.SignLink(GetHead(parent), subject, f.Certify(f.GetTime()-evidence.Time(f.serial), subject))
}

// BuildOpeningLink returns the link of a new opening entry.
func (f *Fixture) BuildOpeningLink(sender int, incarnation uint64, parent *evidence.Link) *evidence.Link {
	return f.BuildLink(parent, f.BuildOpening(sender, incarnation, parent))
}

// BuildBatchLinks returns count consecutive links after parent, each with one bulletin of bodySize.
func (f *Fixture) BuildBatchLinks(parent *evidence.Link, count, bodySize int) (links []*evidence.Link) {
	for range count {
		parent = f.BuildLink(parent, f.BuildBatch(parent, bodySize))
		links = append(links, parent)
	}
	return links
}

// BuildOpeningLinks returns count consecutive opening links of sender after parent.
func (f *Fixture) BuildOpeningLinks(sender int, parent *evidence.Link, count int) (links []*evidence.Link) {
	for range count {
		parent = f.BuildOpeningLink(sender, GetHead(parent).Incarnation+1, parent)
		links = append(links, parent)
	}
	return links
}

// CertifyChain returns links as locks, of which the last has an echo certificate of the present round, or else a ready certificate.
func (f *Fixture) CertifyChain(links ...*evidence.Link) []evidence.Delivery {
	locks := chain.WrapLinks(links)
	locks[len(links)-1].Certificate = f.CertifyAs(Relay, f.GetTime(), chain.GetTip(links).Digest)
	return locks
}

// ConfirmChain returns links as deliveries, of which the last has a confirmation certificate.
func (f *Fixture) ConfirmChain(links ...*evidence.Link) []evidence.Delivery {
	deliveries := chain.WrapLinks(links)
	deliveries[len(links)-1].Certificate = f.Confirm(f.GetTime(), chain.GetTip(links))
	return deliveries
}

// CertifyAs returns the certificate of relay's block of digests in round.
func (f *Fixture) CertifyAs(relay int, round evidence.Time, digests ...evidence.Digest) *evidence.Certificate {
	certificate := f.CertifyDigests(round, digests...)
	header := certificate.BlockHeader
	header.Relay = relay
	for index := range certificate.Votes {
		f.SignVote(f.ComputeBlockDigest(&header), &certificate.Votes[index], f.NodeKeys[index])
	}
	return f.NewCertificate(header, certificate.Votes)
}

// GetHead returns the head after link, which is nil for the empty chain.
func GetHead(link *evidence.Link) evidence.Head {
	if link == nil {
		return evidence.Head{}
	}
	return link.GetHead()
}

// Sent is a message of the tested member.
type Sent[T wire.Message] struct {
	To      int
	Message T
}

// TakeSent returns and removes the queued messages of type T.
func TakeSent[T wire.Message](f *Fixture) (sent []Sent[T]) {
	for _, outgoing := range f.Member.TakeMessages() {
		if message, isMatch := outgoing.Message.(T); isMatch {
			sent = append(sent, Sent[T]{To: outgoing.To, Message: message})
		} else {
			f.Member.Send(outgoing.To, outgoing.Message)
		}
	}
	return sent
}

// RequireSent is TakeSent, and ends the test unless there are expectedCount messages.
func RequireSent[T wire.Message](f *Fixture, expectedCount int) []Sent[T] {
	f.T.Helper()
	sent := TakeSent[T](f)
	RequireEqual(f.T, "count of sent "+reflect.TypeFor[T]().String(), len(sent), expectedCount)
	return sent
}

// RequireEqual ends the test unless the value called name is expected.
func RequireEqual[T comparable](tb testing.TB, name string, actual, expected T) {
	tb.Helper()
	if actual != expected {
		tb.Fatalf("%s is %+v, expected %+v", name, actual, expected)
	}
}

// RequireElements ends the test unless the slice called name has exactly the expected elements.
func RequireElements[T comparable](tb testing.TB, name string, actual []T, expected ...T) {
	tb.Helper()
	if !slices.Equal(actual, expected) {
		tb.Fatalf("%s are %+v, expected %+v", name, actual, expected)
	}
}

// RequireLinks ends the test unless the deliveries called name have exactly the expected links.
func RequireLinks(tb testing.TB, name string, actual []evidence.Delivery, expected ...*evidence.Link) {
	tb.Helper()
	if !slices.EqualFunc(actual, expected, func(delivery evidence.Delivery, link *evidence.Link) bool { return *delivery.Link == *link }) {
		tb.Fatalf("%s are %+v, expected %+v", name, actual, expected)
	}
}

// RequireBetween ends the test unless minimum <= actual <= maximum.
func RequireBetween[T ~int | ~int64 | ~uint64](tb testing.TB, name string, actual, minimum, maximum T) {
	tb.Helper()
	if actual < minimum || actual > maximum {
		tb.Fatalf("%s is %v, expected %v to %v", name, actual, minimum, maximum)
	}
}
