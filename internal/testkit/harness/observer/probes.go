package observer

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/url"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

const minProbeInterval = 100 * time.Millisecond

// RunProbes samples the rest of the API until ctx ends, while isEnabled holds. The rates are for the whole
// group, so that the probes stay a small part of the load at any size.
func (o *Observer) RunProbes(ctx context.Context, isEnabled func() bool) {
	var probes sync.WaitGroup
	defer probes.Wait()
	type probeKind struct {
		groupRate float64
		send      func(random *rand.Rand)
	}
	kinds := []probeKind{
		// A time request costs 4f+2 messages, so a group above 100 members gets fewer.
		{min(300, 3e6/float64(len(o.heads)*len(o.heads))), func(*rand.Rand) { o.ProbeTime(ctx, false) }},
		{1, func(*rand.Rand) { o.ProbeTime(ctx, true) }},
		{10, func(*rand.Rand) { o.probeRound(ctx) }},
		{10, func(*rand.Rand) { o.ProbeStatus(ctx) }},
		{20, func(random *rand.Rand) { o.readRandomRecord(ctx, random, false) }},
		{5, func(random *rand.Rand) { o.readRandomRecord(ctx, random, true) }},
		{5, func(random *rand.Rand) { o.repeatAcknowledged(ctx, random.IntN(2) == 0) }},
	}
	if o.HasExtendedProbes {
		kinds = append(kinds, []probeKind{
			{10, func(random *rand.Rand) { o.probeAbsence(ctx, random) }},
			{10, func(random *rand.Rand) { o.probeSearch(ctx, random) }},
			{2, func(random *rand.Rand) { o.probeExport(ctx, random) }},
			{1, func(*rand.Rand) { o.probeSyncLog(ctx) }},
			{10, func(random *rand.Rand) { o.probeReplay(ctx, random) }},
			{10, func(random *rand.Rand) { o.probeDeadlines(ctx, random) }},
			{20, func(random *rand.Rand) { o.probeOutcome(ctx, random, o.drawAttempt(random)) }},
			{10, func(random *rand.Rand) { o.repeatAttempt(ctx, random) }},
			{10, func(random *rand.Rand) { o.probeTimeOrder(ctx, random) }},
		}...)
	}
	for index, probe := range kinds {
		random := rand.New(rand.NewPCG(o.Seed, uint64(o.member)<<8|uint64(index)))
		meanInterval := max(minProbeInterval, time.Duration(float64(len(o.heads))/probe.groupRate*float64(time.Second)))
		probes.Go(func() {
			for wait.ForDuration(ctx, time.Duration(random.Int64N(int64(2*meanInterval)))) {
				if isEnabled() {
					probe.send(random)
				}
			}
		})
	}
}

// getJSON decodes a successful response into value. It returns false if there is nothing to record.
func (o *Observer) getJSON(ctx context.Context, path string, value any) (history.Exchange, bool) {
	exchange, _ := o.exchangeRequest(ctx, path, nil, func(body []byte) error { return json.Unmarshal(body, value) })
	return exchange, ctx.Err() == nil
}

// ProbeTime requests the node's trusted time.
func (o *Observer) ProbeTime(ctx context.Context, isFresh bool) history.TimeAnswer {
	path := "/v1/time"
	if isFresh {
		path += "?fresh=true"
	}
	var response client.TrustedTime
	exchange, isComplete := o.getJSON(ctx, path, &response)
	answer := history.TimeAnswer{
		Exchange: exchange, IsFresh: isFresh, Interval: response.Interval, RoundID: response.Round.ID,
		RoundInterval: response.Round.Interval,
	}
	if isComplete {
		o.Recorder.Record(func(h *history.History) { h.TimeAnswers = append(h.TimeAnswers, answer) })
	}
	return answer
}

func (o *Observer) probeRound(ctx context.Context) {
	answer := o.ProbeTime(ctx, false)
	if !answer.IsSuccess() {
		return
	}
	var response client.Round
	exchange, _ := o.getJSON(ctx, "/v1/time/rounds/"+url.PathEscape(answer.RoundID), &response)
	exchange.Span.Start = answer.Span.Start // a restart in between excuses a 404
	round := history.Round{Exchange: exchange, ID: answer.RoundID, Interval: response.Interval}
	if exchange.IsSuccess() && response.Interval != answer.RoundInterval {
		o.RecordAnomaly(o.member, "gave round %q as %v and then as %v", round.ID, answer.RoundInterval, response.Interval)
	}
	hasReading := map[string]bool{}
	for _, reading := range response.Readings {
		if _, isMember := o.Roster.FindMember(reading.Member); !isMember || hasReading[reading.Member] {
			o.RecordAnomaly(o.member, "round %q has a reading of the unknown or repeated member %q", round.ID, reading.Member)
		} else if hasReading[reading.Member] = true; reading.Counted {
			round.CountedReadings = append(round.CountedReadings, reading.Interval)
		}
	}
	o.Recorder.Record(func(h *history.History) { h.Rounds = append(h.Rounds, round) })
}

// ProbeStatus records the node's verdicts, and returns the relay that it follows.
func (o *Observer) ProbeStatus(ctx context.Context) (relay int, found bool) {
	var response client.Status
	exchange, _ := o.getJSON(ctx, "/v1/status", &response)
	if !exchange.IsSuccess() {
		return 0, false
	}
	status := history.Status{Exchange: exchange, Epoch: response.Epoch, Reachable: o.listReachable(&response), IsLive: response.Health.Live}
	if o.HasExtendedProbes {
		status.Heads = o.listHeads(&response)
	}
	for _, source := range response.TimeSources {
		switch member, isMember := o.Roster.FindMember(source.Member); {
		case isMember && source.Faulty:
			status.BadSources = append(status.BadSources, history.BadSource{Member: member, Verdict: source.Verdict})
		case isMember && source.Verdict == "holdover":
			status.Holdovers = append(status.Holdovers, history.BadSource{Member: member, Verdict: source.Verdict})
		}
	}
	for _, misbehavior := range response.Misbehavior {
		if member, isMember := o.Roster.FindMember(misbehavior.Member); isMember {
			status.Equivocators = append(status.Equivocators, member)
		}
		if err := o.verifyMisbehavior(misbehavior); err != nil {
			o.RecordAnomaly(o.member, "status accuses %q with an invalid proof: %v", misbehavior.Member, err)
		}
	}
	o.Recorder.Record(func(h *history.History) { h.Statuses = append(h.Statuses, status) })
	for _, problem := range response.Problems {
		for _, name := range problem.Members {
			o.recordAccusation(name, problem.Code)
		}
	}
	return o.Roster.FindMember(response.Relay)
}

// listHeads returns the delivered sequence of each member of the first roster.
func (o *Observer) listHeads(status *client.Status) []uint64 {
	sequences := make([]uint64, len(o.heads))
	for sender, member := range o.Roster.Members {
		sequences[sender] = status.FormerSequences[member.Name]
	}
	for _, progress := range status.Senders {
		if sender, isMember := o.Roster.FindMember(progress.Member); isMember {
			sequences[sender] = progress.DeliveredSequence
		}
	}
	return sequences
}

func (o *Observer) verifyMisbehavior(misbehavior client.Misbehavior) error {
	document, err := json.Marshal(misbehavior.Proof)
	if err != nil {
		return err
	}
	roster, equivocation, err := (&evidence.RosterFile{Roster: o.Roster}).VerifyEquivocationProof(document)
	if err != nil {
		return err
	}
	if signer := roster.Members[equivocation.First.GetHeader().Sender].Name; signer != misbehavior.Member {
		return fmt.Errorf("the proof is about %s", signer)
	}
	return nil
}

func (o *Observer) readRandomRecord(ctx context.Context, random *rand.Rand, isProof bool) {
	sender := random.IntN(len(o.confirmed))
	if head := min(o.confirmed[sender].Load(), o.heads[sender].Load()); head > 0 {
		o.readRecord(ctx, sender, o.drawSequence(random, sender, head), isProof)
	}
}

// ReadLastProof requests the proof of the last confirmed record of sender, if there is one.
func (o *Observer) ReadLastProof(ctx context.Context, sender int) {
	if head := o.confirmed[sender].Load(); head > 0 {
		o.readRecord(ctx, sender, head, true)
	}
}

// ReadConfirmedHeads requests each sender's last confirmed record as soon as the API opens.
// Right after a restart the node has fetched nothing, so the answers come from its own disk.
func (o *Observer) ReadConfirmedHeads(ctx context.Context) {
	for sender, head := range o.confirmed.getValues() {
		if head > 0 {
			wait.ForCondition(ctx, reconnectInterval, func() bool { return o.readRecord(ctx, sender, head, false) })
		}
	}
}

// readRecord requests a confirmed record or its proof, and reports whether the node answered.
func (o *Observer) readRecord(ctx context.Context, sender int, sequence uint64, isProof bool) bool {
	return o.sendRead(ctx, history.Read{Sender: sender, Sequence: sequence, IsProof: isProof}) != 0
}

// sendRead sends the request that read describes, and returns the status code.
func (o *Observer) sendRead(ctx context.Context, read history.Read) (statusCode int) {
	generation := o.generationStart.Load()
	path := fmt.Sprintf("/v1/bulletins/%s/%d", o.Roster.Members[read.Sender].Name, read.Sequence)
	if read.IsProof {
		path += "/proof"
	}
	read.Exchange, _ = o.exchangeRequest(ctx, path, nil, func(body []byte) error {
		if read.IsProof {
			proof, err := o.Roster.VerifyProof(body)
			if err != nil {
				return err
			}
			read.Release = proof.Release
			body = proof.Record.AppendJSONMembers([]byte("{"))
		}
		record, err := o.scanRecord(body)
		read.RecordHash = record.RecordHash
		return err
	})
	if read.StatusCode != 0 && generation == o.generationStart.Load() {
		o.Recorder.Record(func(h *history.History) { h.Reads = append(h.Reads, read) })
	}
	return read.StatusCode
}
