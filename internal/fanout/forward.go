package fanout

import (
	"crypto/sha256"
	"fmt"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// route count u32 | (member u16 | leaf count u32 | leaves u16 | is distribution u8) for each route
func appendRoutes(buffer []byte, routes []Route) []byte {
	return codec.AppendList(buffer, routes, func(buffer []byte, route Route) []byte {
		buffer = codec.AppendList(evidence.AppendMember(buffer, route.Member), route.Leaves, evidence.AppendMember)
		return codec.AppendBool(buffer, route.IsDistribution)
	})
}

// ComputeRoutesDigest returns the SHA-256 of the encoded routes.
func ComputeRoutesDigest(routes []Route) evidence.Digest {
	return sha256.Sum256(appendRoutes(nil, routes))
}

// AppendForward appends a request to pass envelope on: KindForward | routes | envelope.
// It has all routes, so that all recipients share one buffer.
func AppendForward(buffer []byte, routes []Route, envelope *Envelope) []byte {
	return AppendEnvelope(appendRoutes(append(buffer, byte(wire.KindForward)), routes), envelope)
}

// Forward is a decoded request of AppendForward. Its byte slices alias the input.
type Forward struct {
	Routes []Route
	*Envelope
	// Encoded is the message to send to each leaf.
	Encoded []byte
}

// GetLeaves returns the leaves of member's first route as a forwarder, and whether it has one.
func (f *Forward) GetLeaves(member int) (leaves []int, isForwarder bool) {
	return f.findRoute(member, false)
}

// GetForwarders returns the members to which distributor passes the whole request.
func (f *Forward) GetForwarders(distributor int) []int {
	forwarders, _ := f.findRoute(distributor, true)
	return forwarders
}

func (f *Forward) findRoute(member int, isDistribution bool) (leaves []int, found bool) {
	for _, route := range f.Routes {
		if route.Member == member && route.IsDistribution == isDistribution {
			return route.Leaves, true
		}
	}
	return nil, false
}

// DecodeForward parses a request that member from sent. If from is not the envelope's relay, it must be
// a distributor in the routes that the envelope names, and the caller must verify the envelope's signature.
func DecodeForward(roster *evidence.Roster, from int, data []byte) (*Forward, error) {
	reader, memberCount := codec.NewReader(data), roster.GetMemberCount()
	if kind := wire.Kind(reader.ReadUint8()); kind != wire.KindForward {
		reader.Failf("kind is %d, expected %d", kind, wire.KindForward)
	}
	readMember := func() int { return roster.ReadMember(reader) }
	routes := codec.ReadList(reader, "route", memberCount, func() Route {
		member := readMember()
		leaves := codec.ReadList(reader, "leaf", ComputeMaxGroupSize(memberCount), readMember)
		return Route{Member: member, Leaves: leaves, IsDistribution: reader.ReadBool()}
	})
	if leaf, found := findRepeatedLeaf(routes, memberCount); found {
		reader.Failf("leaf %d occurs twice, expected at most one copy for each member", leaf)
	}
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("decode forward request: %w", err)
	}
	envelope, err := DecodeEnvelope(roster, reader.GetRemaining())
	if err != nil {
		return nil, err
	}
	forward := &Forward{Routes: routes, Envelope: envelope, Encoded: reader.GetRemaining()}
	if envelope.Relay != from &&
		(len(forward.GetForwarders(from)) == 0 || ComputeRoutesDigest(routes) != envelope.RoutesDigest) {
		return nil, fmt.Errorf("member %d asks to forward a message of member %d", from, envelope.Relay)
	}
	return forward, nil
}

func findRepeatedLeaf(routes []Route, memberCount int) (leaf int, found bool) {
	isLeaf := make([]bool, memberCount)
	for _, route := range routes {
		for _, leaf := range route.Leaves {
			if isLeaf[leaf] {
				return leaf, true
			}
			isLeaf[leaf] = true
		}
	}
	return 0, false
}
