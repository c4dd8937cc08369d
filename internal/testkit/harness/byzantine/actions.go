package byzantine

import (
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/dissemination"
	"github.com/hillcrest-clearing/quorate/internal/wait"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// An action is a message that a member withholds or injects, so one that it delays or alters counts twice.
//
// actionKinds restricts the actions of the behaviors whose secondary tactics would hide that the main one never acts.
var actionKinds = map[string][]wire.Kind{
	"false-latest":           {wire.KindVote},
	"corrupt-votes":          {wire.KindVote},
	"censor":                 {wire.KindSubmit},
	"partial-relay":          {wire.KindBlock},
	"withhold-certificates":  {wire.KindBlock, wire.KindCertificate},
	"late-stall":             {wire.KindVote},
	"marginal-relay":         {wire.KindSubmit},
	"hold-bulk":              {wire.KindSubmit},
	"frame-relays":           {wire.KindComplaint},
	"withhold-tickets":       {wire.KindTerm},
	"split-tickets":          {wire.KindTerm},
	"slow-relay":             {wire.KindBlock},
	"withhold-confirmations": {wire.KindBlock, wire.KindCertificate},
	"imitate-pauses":         {wire.KindBlock},
	"stalling-relay":         {wire.KindBlock},
	"drop-forwards":          {dissemination.KindEnvelope},
	"delay-forwards":         {dissemination.KindEnvelope},
	"starve-leaves":          {dissemination.KindEnvelope},
	"rare-drops":             {dissemination.KindEnvelope},
	"drop-replies":           {dissemination.KindEnvelope},
	"delay-replies":          {dissemination.KindEnvelope},
	"forge-replies":          {dissemination.KindEnvelope},
}

// countAction ignores the envelopes of which the member is the root, if only some kinds count.
func (m *member) countAction(data []byte) {
	isOwnEnvelope := func() bool {
		envelope, err := dissemination.DecodeEnvelope(m.roster, data)
		return wire.Kind(data[0]) == dissemination.KindEnvelope && err == nil && envelope.Root == m.self
	}
	if m.actionKinds == nil || slices.Contains(m.actionKinds, wire.Kind(data[0])) && !isOwnEnvelope() {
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
	go func() {
		defer file.Close()
		for isRunning := true; isRunning; {
			isRunning = wait.ForDuration(m.ctx, 100*time.Millisecond)
			if count := m.actionCount.Swap(0); count > 0 {
				fmt.Fprintln(file, behavior, count)
			}
		}
	}()
	return nil
}
