package byzantine

import (
	"crypto/ed25519"
	"maps"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/dissemination"
	"github.com/hillcrest-clearing/quorate/internal/node"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/scenario"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// A new behavior must be added either to mixedOrder or to omitted.
func TestEachBehaviorIsInMixedOrListedAsOmitted(t *testing.T) {
	omitted := []string{"abandon-locks", "hide-by-opening", "hide-by-stamps", "hide-confirmation", "late-release"}
	omitted = append(omitted, "false-seals", "ignore-closing", "silent-proposer", "split-closing", "stolen-key")
	omitted = append(omitted, "false-pongs", "repeat-envelopes", "unconfirmed-links", "late-certificates")
	omitted = append(omitted, "repeat-echoes", "alternate-stamps", "false-rounds", "replay-entries", "false-latest")
	omitted = append(omitted, "reject-victims", "serve-witnesses", "starve-victims", "imitate-pauses")
	omitted = append(omitted, "false-offers", "late-offers", "false-comparisons", "busy-locks", "large-locks", "proposer-locks")
	omitted = append(omitted, "few-witnesses", "empty-certificates", "hold-bulk", "fill-blocks")
	omitted = append(omitted, "false-losses", "oversized-losses", "replay-losses")
	actual := slices.Sorted(slices.Values(append(omitted, mixedOrder...)))
	if expected := slices.Sorted(maps.Keys(behaviors)); !slices.Equal(actual, expected) {
		t.Errorf("mixedOrder and omitted have %v, expected each of %v once", actual, expected)
	}
}

func TestCraftedSignaturesSplitVerifiers(t *testing.T) {
	group, message := testroster.NewGroup(4), []byte("vote")
	key := group.NodeKeys[0]
	check := evidence.SignatureCheck{Message: message, Signature: signWithTorsion(key, message)}
	if !group.VerifySignature(check) || ed25519.Verify(ed25519.PublicKey(key[32:]), message, check.Signature[:]) {
		t.Error("expected only the cofactored rule to accept a signature with a small-order component")
	}
	if check.Signature = addGroupOrder(key.Sign(message)); group.VerifySignature(check) {
		t.Error("a non-canonical S was accepted")
	}
}

// startMember returns the first of 61 members with behavior, its node's send, and the count of sent messages.
func startMember(t *testing.T, behavior string) (m *member, send node.SendFunc, sentCount *int) {
	t.Helper()
	members, sentCount := rand.Perm(61), new(int)
	wrapper := NewWrapper(t.Context(), os.DevNull)
	send, _ = wrapper.WrapNetwork(&config.Node{Roster: testroster.NewGroup(61).Roster, Self: members[0]}, func(int, []byte) bool {
		*sentCount++
		return true
	}, nil)
	role := scenario.Role{Behavior: behavior, Faulty: members[:20], Honest: members[20:], Victims: members[41:]}
	if err := wrapper.SetRole(role, false); err != nil {
		t.Fatal(err)
	}
	return wrapper.member.Load(), send, sentCount
}

func encodeEnvelope(root int, sequence uint64, routes ...dissemination.Route) []byte {
	message := []byte{byte(wire.KindBlock)}
	return dissemination.EncodeEnvelope(&dissemination.Envelope{Root: root, Sequence: sequence, Routes: routes, Message: message})
}

func TestRelayRemovesRoutesUntilAForwarderIsFaulty(t *testing.T) {
	m, send, _ := startMember(t, "drop-forwards")
	var routeCounts []int
	m.send = func(_ int, data []byte) bool {
		routeCounts = append(routeCounts, len(m.decodeEnvelope(data).Routes))
		return true
	}
	leaf := m.honest[1+slices.IndexFunc(m.honest[1:], func(leaf int) bool { return !m.servesLeaf(leaf, true) })]
	for index, forwarder := range []int{m.honest[0], m.honest[0], m.peers[0], m.honest[0]} {
		send(forwarder, encodeEnvelope(m.self, uint64(1+index), dissemination.Route{Member: leaf, Parent: forwarder}))
	}
	if expected := []int{1, 0, 1, 1}; !slices.Equal(routeCounts, expected) || m.actionCount.Load() != 0 {
		t.Fatalf("route counts are %v with %d actions, expected %v and 0", routeCounts, m.actionCount.Load(), expected)
	}
}

// A repair can name a member that was unreachable when the message first left.
func TestReferenceIsNotSentAsAMessage(t *testing.T) {
	m, send, sentCount := startMember(t, "hide-by-opening")
	send(m.honest[0], dissemination.EncodeEnvelope(&dissemination.Envelope{
		Root: m.self, Sequence: 1, Message: []byte{byte(wire.KindBlock)},
		Routes: []dissemination.Route{{Member: m.honest[1], Parent: m.honest[0]}},
	}))
	if *sentCount != 0 {
		t.Errorf("%d messages are sent, expected none", *sentCount)
	}
}

func TestOnlyForwardedEnvelopesCountAsActionsOfAForwarder(t *testing.T) {
	m, send, sentCount := startMember(t, "drop-replies")
	for expectedCount, data := range [][]byte{dissemination.EncodeReceipt(1, 0, 0), encodeEnvelope(m.honest[0], 1)} {
		send(m.honest[1], data)
		if count := int(m.actionCount.Load()); count != expectedCount || *sentCount != 0 {
			t.Fatalf("%d actions and %d sent messages, expected %d and 0", count, *sentCount, expectedCount)
		}
	}
}

func TestFaultAndGuaranteePagesAreCurrent(t *testing.T) {
	const root = "../../../../"
	var page []byte
	for _, name := range []string{"docs/faults.md", "docs/guarantees.md"} {
		text, err := os.ReadFile(root + name)
		if err != nil {
			t.Fatal(err)
		}
		page = append(page, text...)
	}
	for _, name := range ListBehaviors() {
		if !strings.Contains(string(page), "| `"+name+"` |") {
			t.Errorf("the page has no row for the behavior %q", name)
		}
	}
	for _, match := range regexp.MustCompile("`([a-z-]+\\.toml)`").FindAllSubmatch(page, -1) {
		if _, err := os.Stat(root + "scenarios/" + string(match[1])); err != nil {
			t.Errorf("the page names a missing scenario: %v", err)
		}
	}
}
