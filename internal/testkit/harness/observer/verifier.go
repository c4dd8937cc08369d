package observer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

const (
	maxSubscriptionLifetime = 15 * time.Second
	maxPeriodProbeInterval  = 2 * time.Second
)

// Verifier is a client that trusts only the first roster. It reads verified subscriptions, and verifies periods.
type Verifier struct {
	*Session
	RosterFile *evidence.RosterFile
	// Nodes are those that it asks, whatever their faults.
	Nodes []*Observer
	// ArchivePaths has the members' archive_dir, if they have one.
	ArchivePaths []string
}

// feedConsumer is the state that outlasts a subscription.
type feedConsumer struct {
	filter   history.Filter
	position client.Position
}

// RunProbes returns when ctx ends. One consumer keeps its position throughout, and the other draws a filter now and then.
func (v *Verifier) RunProbes(ctx context.Context) {
	var probes sync.WaitGroup
	defer probes.Wait()
	for index, drawsFilter := range []bool{false, true} {
		random := rand.New(rand.NewPCG(v.Seed, 2<<32|uint64(index)))
		consumer := feedConsumer{filter: history.Filter{Sender: history.AllSenders}}
		probes.Go(func() {
			for wait.ForDuration(ctx, reconnectInterval) {
				if drawsFilter && random.IntN(2) == 0 {
					consumer = feedConsumer{filter: v.drawFeedFilter(random)}
				}
				lifetime, cancel := context.WithTimeout(ctx, time.Duration(random.Int64N(int64(maxSubscriptionLifetime))))
				v.readFeed(lifetime, random, &consumer, false)
				cancel()
			}
		})
	}
	random := rand.New(rand.NewPCG(v.Seed, 3<<32))
	for wait.ForDuration(ctx, time.Duration(random.Int64N(int64(maxPeriodProbeInterval)))) {
		v.probePeriod(ctx, random)
	}
}

// HasLiveFeed reports whether a subscription from the first record becomes live before ctx ends.
func (v *Verifier) HasLiveFeed(ctx context.Context) bool {
	return v.readFeed(ctx, rand.New(rand.NewPCG(v.Seed, 0)), &feedConsumer{filter: history.Filter{Sender: history.AllSenders}}, true)
}

func (v *Verifier) drawFeedFilter(random *rand.Rand) history.Filter {
	filter := v.Nodes[0].drawLabelFilter(random, false)
	if random.IntN(4) == 0 {
		filter.TimeRange = &evidence.Interval{Earliest: v.Nodes[0].drawTimeRange(random).Earliest, Latest: math.MaxInt64}
	}
	return filter
}

// openFeed takes the nodes in a random order.
func (v *Verifier) openFeed(
	ctx context.Context, random *rand.Rand, consumer *feedConsumer, httpClient *http.Client,
) (*client.Subscription, error) {
	var nodes []*client.Client
	for _, index := range random.Perm(len(v.Nodes)) {
		target := &v.Nodes[index].client
		node, err := client.New(client.Config{URL: "http://" + target.address, Token: target.token, HTTPClient: httpClient})
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, node)
	}
	filter := &consumer.filter
	options := client.SubscribeOptions{
		Topic: filter.Topic, TopicPrefix: filter.TopicPrefix, Key: filter.Key,
		Position: consumer.position, Fallbacks: nodes[1:], Roster: v.RosterFile,
	}
	if filter.Sender != history.AllSenders {
		options.Sender = v.Roster.Members[filter.Sender].Name
	}
	if filter.TimeRange != nil {
		options.FromTime = &filter.TimeRange.Earliest
	}
	return nodes[0].Subscribe(ctx, options)
}

// readFeed records a listing for the events up to each progress event, and then advances consumer. It returns when ctx ends, at a
// restore of the group, or, if endsWhenLive, with true once the feed is live.
func (v *Verifier) readFeed(ctx context.Context, random *rand.Rand, consumer *feedConsumer, endsWhenLive bool) bool {
	generation, httpClient := v.generationStart.Load(), &http.Client{Transport: client.NewTransport()}
	defer httpClient.CloseIdleConnections()
	feed, err := v.openFeed(ctx, random, consumer, httpClient)
	if err != nil {
		return false // All nodes may be down.
	}
	defer feed.Close()
	listing := v.newFeedListing(consumer)
	commitListing := func() bool {
		if generation != v.generationStart.Load() {
			return false
		}
		consumer.position = feed.GetPosition()
		listing.Span.End, listing.Position = v.Clock.GetNow().End, v.listSequences(consumer.position.After)
		v.Nodes[0].recordListing(listing)
		listing = v.newFeedListing(consumer)
		return true
	}
	for {
		readAt := v.Clock.GetNow().Start
		event, err := feed.ReadEvent()
		switch _, isLoss := errors.AsType[*client.LossError](err); {
		case isLoss:
			if !commitListing() {
				return false
			}
			feed.AcceptLoss()
			listing.AcceptsLoss = true
		case err != nil:
			if commitListing() && ctx.Err() == nil {
				v.RecordAnomaly(history.VerifierMember, "%s has failed: %v", listing.Path, err)
			}
			return false
		case event.Record != nil:
			if err := v.Nodes[0].appendRecord(listing, event.Record.AppendJSONMembers([]byte("{"))); err != nil {
				v.RecordAnomaly(history.VerifierMember, "%s has a record of %q: %v", listing.Path, event.Record.Sender, err)
			}
			continue
		case event.Live:
			listing.LiveAt = readAt
		}
		if !commitListing() {
			return false
		} else if event.Live && endsWhenLive {
			return true
		}
	}
}

func (v *Verifier) newFeedListing(consumer *feedConsumer) *history.Listing {
	listing := &history.Listing{Kind: history.VerifiedFeed, Filter: consumer.filter}
	listing.Member, listing.StatusCode, listing.Span.Start = history.VerifierMember, http.StatusOK, v.Clock.GetNow().Start
	listing.After = v.listSequences(consumer.position.After)
	listing.Path = fmt.Sprintf("the feed with the filter %q after %q", v.Nodes[0].encodeQuery(listing).Encode(), consumer.position.After)
	return listing
}

// listSequences returns sequences indexed by sender.
func (s *Session) listSequences(sequences client.Sequences) (list []uint64) {
	for _, member := range s.Roster.Members {
		list = append(list, sequences[member.Name])
	}
	return list
}

// probePeriod verifies a period with the proven exports of two nodes, one for its start and one for its end. If those adjoin, they
// must suffice. Otherwise a member's archive may have the rest, and only a positive verdict is checked.
func (v *Verifier) probePeriod(ctx context.Context, random *rand.Rand) {
	first, second := v.Nodes[0].drawTimeRange(random), v.Nodes[0].drawTimeRange(random)
	if second.Latest < first.Latest {
		first, second = second, first
	}
	isAdjoining := random.IntN(2) == 0
	if isAdjoining {
		second.Earliest = first.Latest
	}
	generation, period := v.generationStart.Load(), evidence.Interval{Earliest: first.Earliest, Latest: second.Latest}
	listing := &history.Listing{Kind: history.Period, Filter: history.Filter{Sender: history.AllSenders}, ProvenPeriod: &period}
	listing.Member, listing.StatusCode, listing.Span.Start = history.VerifierMember, http.StatusOK, v.Clock.GetNow().Start
	exports := map[string][]byte{}
	for _, timeRange := range []*evidence.Interval{first, second} {
		node := v.Nodes[random.IntN(len(v.Nodes))]
		path := "/v1/export?prove_complete=true&" +
			node.encodeQuery(&history.Listing{Filter: history.Filter{Sender: history.AllSenders, TimeRange: timeRange}}).Encode()
		if exchange, _ := node.exchangeRequest(ctx, path, nil, func(body []byte) error {
			exports[node.GetAddress()+path] = bytes.Clone(body)
			return nil
		}); !exchange.IsSuccess() {
			return
		}
	}
	paths := slices.Sorted(maps.Keys(exports))
	listing.Path = fmt.Sprintf("the period from %s to %s of %q", period.Earliest, period.Latest, paths)
	if !isAdjoining && len(v.ArchivePaths) > 0 {
		archived, _ := filepath.Glob(filepath.Join(v.ArchivePaths[random.IntN(len(v.ArchivePaths))], "epoch-*", "*", "*.export"))
		paths = append(paths, archived...)
	}
	verified, err := v.RosterFile.VerifyPeriod(evidence.PeriodRequest{
		Period: period, Paths: paths,
		Open: func(path string) (io.ReadCloser, error) {
			if export, exists := exports[path]; exists {
				return io.NopCloser(bytes.NewReader(export)), nil
			}
			return os.Open(path)
		},
		Visit: func(_ *evidence.Roster, exported *evidence.ExportedBulletin) error {
			return v.Nodes[0].appendRecord(listing, exported.AppendJSONMembers([]byte("{")))
		},
	})
	switch listing.Span.End = v.Clock.GetNow().End; {
	case generation != v.generationStart.Load():
	case err == nil:
		if period.Earliest, period.Latest = 0, verified.DeliveredBy; verified.After != nil {
			period.Earliest = *verified.After
		}
		// The files of several epochs can be read in any order.
		slices.SortStableFunc(listing.Records, func(a, b history.Delivery) int { return cmp.Compare(a.Sequence, b.Sequence) })
		v.Nodes[0].recordListing(listing)
	case isAdjoining && generation == 0:
		v.RecordAnomaly(history.VerifierMember, "%s is not proven: %v", listing.Path, err)
	}
}
