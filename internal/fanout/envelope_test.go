package fanout

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const testRelay = 2

func signEnvelope(group *testroster.Group) *Envelope {
	message := []byte{byte(wire.KindBlock), 1, 2, 3}
	envelope := &Envelope{Relay: testRelay, SentAt: 2e18, Digest: [32]byte{7}, Message: message}
	envelope.Signature = group.NodeKeys[testRelay].Sign(envelope.BuildCheck(group.Roster).Message)
	return envelope
}

func TestForwardSurvivesRoundTrip(t *testing.T) {
	group := testroster.NewGroup(9)
	envelope, routes := signEnvelope(group), []Route{{1, []int{8, 0, 5}, false}, {3, []int{4}, true}}
	expected := &Forward{Routes: routes, Envelope: envelope, Encoded: AppendEnvelope(nil, envelope)}
	actual, err := DecodeForward(group.Roster, testRelay, AppendForward(nil, routes, envelope))
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("decoded %+v with error %v, expected %+v", actual, err, expected)
	}
}

func TestSignatureCoversWholeEnvelope(t *testing.T) {
	group := testroster.NewGroup(9)
	data := AppendEnvelope(nil, signEnvelope(group))
	isAccepted := func() bool {
		envelope, err := DecodeEnvelope(group.Roster, data)
		return err == nil && group.VerifySignature(envelope.BuildCheck(group.Roster))
	}
	requireEveryChangeRejected(t, data, isAccepted)
}

func TestMalformedForwardIsRejected(t *testing.T) {
	group := testroster.NewGroup(9)
	envelope := signEnvelope(group)
	nested := &Envelope{Relay: testRelay, Message: AppendEnvelope(nil, envelope)}
	for name, data := range map[string][]byte{
		"more leaves than a group": AppendForward(nil, []Route{{1, []int{0, 3, 4, 5, 6, 7, 8}, false}}, envelope),
		"leaf outside the roster":  AppendForward(nil, []Route{{1, []int{9}, false}}, envelope),
		"repeated leaf":            AppendForward(nil, []Route{{1, []int{8, 8}, false}}, envelope),
		"leaf of two routes":       AppendForward(nil, []Route{{1, []int{8}, false}, {3, []int{8}, false}}, envelope),
		"block of another relay":   AppendForward(nil, nil, &Envelope{Relay: testRelay + 1, Message: envelope.Message}),
		"no block":                 AppendForward(nil, nil, &Envelope{Relay: testRelay}),
		"nested envelope":          AppendForward(nil, nil, nested),
		"another kind":             append([]byte{0}, AppendForward(nil, nil, envelope)[1:]...),
	} {
		if _, err := DecodeForward(group.Roster, testRelay, data); err == nil {
			t.Errorf("a request with %s is decoded, expected an error", name)
		}
	}
}

func TestOnlyADistributorPassesOnTheSignedRoutes(t *testing.T) {
	const forwarder, distributor = 1, 3
	group := testroster.NewGroup(9)
	envelope, routes := signEnvelope(group), []Route{{forwarder, []int{8}, false}, {distributor, []int{forwarder}, true}}
	envelope.RoutesDigest = ComputeRoutesDigest(routes)
	isDecoded := func(from int) bool {
		_, err := DecodeForward(group.Roster, from, AppendForward(nil, routes, envelope))
		return err == nil
	}
	if !isDecoded(distributor) || isDecoded(forwarder) {
		t.Errorf("the request is decoded from the distributor: %t, and from the forwarder: %t",
			isDecoded(distributor), isDecoded(forwarder))
	}
	if routes[0].Leaves[0] = 7; isDecoded(distributor) {
		t.Error("a request with changed routes is decoded, expected an error")
	}
}

func FuzzDecodeEnvelope(f *testing.F) {
	group := testroster.NewGroup(9)
	f.Add(AppendEnvelope(nil, signEnvelope(group)))
	f.Fuzz(func(t *testing.T, data []byte) {
		envelope, err := DecodeEnvelope(group.Roster, data)
		if err != nil {
			return
		}
		group.VerifySignature(envelope.BuildCheck(group.Roster)) // Either verdict is correct; a panic is not.
		if encoded := AppendEnvelope(nil, envelope); !bytes.Equal(encoded, data) {
			t.Errorf("%x is encoded again as %x", data, encoded)
		}
	})
}

func FuzzDecodeForward(f *testing.F) {
	group := testroster.NewGroup(9)
	f.Add(AppendForward(nil, []Route{{1, []int{0, 8}, false}}, signEnvelope(group)))
	f.Fuzz(func(t *testing.T, data []byte) {
		forward, err := DecodeForward(group.Roster, testRelay, data)
		if err != nil {
			return
		}
		leaves, _ := forward.GetLeaves(1)
		if slices.ContainsFunc(leaves, func(leaf int) bool { return leaf >= group.GetMemberCount() }) {
			t.Errorf("routes are %v, expected members", forward.Routes)
		}
		if encoded := AppendForward(nil, forward.Routes, forward.Envelope); !bytes.Equal(encoded, data) {
			t.Errorf("%x is encoded again as %x", data, encoded)
		}
	})
}

// requireEveryChangeRejected checks that isAccepted holds for data, and not with a changed bit at any offset.
func requireEveryChangeRejected(t *testing.T, data []byte, isAccepted func() bool) {
	t.Helper()
	if !isAccepted() {
		t.Fatal("the unchanged message is rejected")
	}
	for offset := range data {
		if data[offset] ^= 1; isAccepted() {
			t.Errorf("the message is accepted with a changed bit at offset %d", offset)
		}
		data[offset] ^= 1
	}
}
