package node

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/config"
)

const missingReportFault = "it has not reported the addresses of its roster_file"

// pendingAddressCache is valid until the counter reaches expiresAt, so that no member can make the node verify roster_file continuously.
type pendingAddressCache struct {
	mutex     sync.Mutex
	pending   config.PendingAddresses
	expiresAt time.Duration
}

func (n *Node) getPendingAddresses() config.PendingAddresses {
	const cacheLifetime = 100 * time.Millisecond
	cache := n.addressCache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if n.counter.Read() >= cache.expiresAt {
		cache.pending = n.settings.ReadPendingAddresses()
		cache.expiresAt = n.counter.Read() + cacheLifetime
	}
	return cache.pending
}

// appendPendingAddresses appends: digest [32] | list of (address bytes16 | is new u8).
func appendPendingAddresses(buffer []byte, pending config.PendingAddresses) []byte {
	buffer = append(buffer, pending.Digest[:]...)
	return codec.AppendList(buffer, pending.Members, func(buffer []byte, member config.PendingAddress) []byte {
		return codec.AppendBool(codec.AppendBytes16(buffer, member.Address), member.IsNew)
	})
}

func readPendingAddresses(reader *codec.Reader) (pending config.PendingAddresses) {
	reader.ReadInto(pending.Digest[:])
	pending.Members = codec.ReadList(reader, "addresses", evidence.MaxMemberCount, func() config.PendingAddress {
		return config.PendingAddress{Address: string(reader.ReadBytes16()), IsNew: reader.ReadBool()}
	})
	return pending
}

// findAddressConflict returns the fault of the member at hostIndex if its copy of the successor moves or adds another member differently
// from the applied one, or else "". A node prefers its own copy, so the probes would say nothing about the addresses that it dials.
func (s *successorSurvey) findAddressConflict(hostIndex int, pending config.PendingAddresses) string {
	if pending.Digest != s.applied.Roster.GetDigest() || len(pending.Members) != len(s.applied.Addresses) {
		return ""
	}
	var names []string
	for index, member := range pending.Members {
		if index != hostIndex && member.Address != s.applied.Addresses[index] && (member.IsNew || config.HasNewAddress(s.applied, index)) {
			names = append(names, s.applied.Roster.Members[index].Name)
		}
	}
	if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf("its roster_file and this file have different addresses for %s: correct them with `quorate roster set-address`",
		strings.Join(names, ", "))
}

// memberAnswers has the results of fetchMemberReport and of probeReplacementAddress for one current member.
type memberAnswers struct {
	waitForReport  func() (_ hostReport, hasAnswered bool)
	waitForAddress func() string
}

// startMemberQueries returns zero if the successor adds the member at index. The queries run in calls, concurrently with
// the probe of the member's address, which can last until ctx ends.
func (s *successorSurvey) startMemberQueries(ctx context.Context, calls *sync.WaitGroup, index int) memberAnswers {
	member, address := s.successor.Roster.Members[index], s.successor.Addresses[index]
	current, isCurrent := s.node.roster.FindMember(member.Name)
	if !isCurrent {
		return memberAnswers{}
	}
	answers := memberAnswers{
		waitForReport:  sync.OnceValues(func() (hostReport, bool) { return s.node.fetchMemberReport(ctx, current) }),
		waitForAddress: sync.OnceValue(func() string { return s.probeReplacementAddress(ctx, current, address) }),
	}
	calls.Go(func() { answers.waitForReport() })
	calls.Go(func() { answers.waitForAddress() })
	return answers
}

// waitForAddressConflict is findAddressConflict for the report that the staying member at index sends over its connection.
// A missing report is a fault, since the member's addresses are then unknown.
func (s *successorSurvey) waitForAddressConflict(index int, answers memberAnswers) string {
	report, hasAnswered := answers.waitForReport()
	if !hasAnswered {
		return missingReportFault
	}
	return s.findAddressConflict(index, report.pending)
}

// assessMemberWithSameKey takes the indexes, in the successor and in the current roster, of a member that keeps its node key.
func (s *successorSurvey) assessMemberWithSameKey(ctx context.Context, index, current int, answers memberAnswers) successorMember {
	member, address := s.assessStayingMember(current), s.successor.Addresses[index]
	if current == s.node.self || !s.successor.NeedsSignature(index) && !config.HasNewAddress(s.applied, index) {
		member.needsAddressCheck = true
		return member // No node takes the address of an unchanged member unless the file moves it.
	}
	if report, hasAnswered := s.probeCurrentMember(ctx, current, address); hasAnswered {
		member.fault = cmp.Or(member.fault, s.findAddressConflict(index, report.pending))
	} else if address != s.successor.Predecessor.Addresses[current] {
		member.absence = member.name + " at " + address
	} else {
		member.needsAddressCheck = true
		s.successor.Addresses[index] = answers.waitForAddress()
	}
	return member
}

// probeReplacementAddress returns the address by which the operator has replaced address since this node's start, if the member
// at index current answers there, and otherwise address. A peer that has the replacement would take the outdated one for a move.
func (s *successorSurvey) probeReplacementAddress(ctx context.Context, current int, address string) string {
	replacement := s.node.settings.ReadReplacementAddress(s.node.roster.Members[current].Name, address)
	if evidence.ValidateAddress(replacement) == nil {
		if _, hasAnswered := s.probeCurrentMember(ctx, current, replacement); hasAnswered {
			return replacement
		}
	}
	return address
}

// probeCurrentMember reports whether the member at index current of the current roster answers at address.
func (s *successorSurvey) probeCurrentMember(ctx context.Context, current int, address string) (_ hostReport, hasAnswered bool) {
	report, key, err := s.node.fetchHostReport(ctx, address)
	return report, err == nil && key == s.node.roster.Members[current].NodeKey
}
