package byzantine

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/fanout"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// An action is a message that a member withholds or injects, so one that it delays or alters counts twice.
//
// actionKinds restricts the actions of the behaviors whose secondary tactics would hide that the main one never acts.
var actionKinds = map[string][]wire.Kind{
	"corrupt-votes":         {wire.KindVote},
	"censor":                {wire.KindSubmit},
	"partial-relay":         {wire.KindBlock},
	"withhold-certificates": {wire.KindBlock, wire.KindCertificate},
	"slow-relay":            {wire.KindBlock},
	"stalling-relay":        {wire.KindBlock},
	"drop-forwards":         {wire.KindEnvelope},
	"delay-forwards":        {wire.KindEnvelope},
	"starve-leaves":         {wire.KindEnvelope},
	"drop-replies":          {wire.KindBundle},
	"delay-replies":         {wire.KindBundle},
	"forge-replies":         {wire.KindBundle},
}

// countAction ignores a bundle with only the member's own reply, which it sends as a leaf too.
func (m *member) countAction(data []byte) {
	kind := wire.Kind(data[0])
	isFromLeaf := func(reply fanout.Reply) bool { return reply.Member != m.self }
	if m.actionKinds == nil || slices.Contains(m.actionKinds, kind) &&
		(kind != wire.KindBundle || slices.ContainsFunc(m.decodeOwnBundle(data).Replies, isFromLeaf)) {
		m.actionCount.Add(1)
	}
}

// logActions appends each increase of the member's action count to the file at path, as a line with behavior and a decimal.
func (m *member) logActions(path, behavior string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	fmt.Fprintln(file, behavior, 0)
	context.AfterFunc(m.ctx, func() { file.Close() })
	m.runPeriodically(100*time.Millisecond, func(int) {
		if count := m.actionCount.Swap(0); count > 0 {
			fmt.Fprintln(file, behavior, count)
		}
	})
	return nil
}
