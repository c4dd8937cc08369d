package api

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// clusterPrefixSize bytes of the cluster id start a searchToken.
const clusterPrefixSize = 8

// searchToken is the page token of a search in time order. It has all that the first page has fixed, so it is valid at any node.
type searchToken struct {
	// completeThrough is 0 if the answer may be partial.
	completeThrough evidence.Time
	snapshot        []uint64
	// omitted is nil, or has the bulletins that the node of the first page had skipped.
	omitted []evidence.SequenceRange
	after   *store.TimeKey
}

// formatSearchToken returns the unpadded base64url encoding of:
//
//	cluster id prefix | complete through i64 | has omitted u8 | latest i64 | sender bytes8 | sequence u64 |
//	count u32 | snapshot: uvarints | omitted, if any: count pairs of uvarints
func (s *Server) formatSearchToken(token *searchToken) string {
	buffer := codec.AppendUint64(slices.Clone(s.clusterID[:clusterPrefixSize]), uint64(token.completeThrough))
	buffer = codec.AppendUint64(codec.AppendBool(buffer, token.omitted != nil), uint64(token.after.Latest))
	buffer = codec.AppendUint64(codec.AppendBytes8(buffer, token.after.Sender), token.after.Sequence)
	buffer = codec.AppendList(buffer, token.snapshot, codec.AppendUvarint)
	for _, sequences := range token.omitted {
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, sequences.First), sequences.Last)
	}
	return base64.RawURLEncoding.EncodeToString(buffer)
}

func (s *Server) parseSearchToken(text string) (*searchToken, error) {
	fields, err := base64.RawURLEncoding.DecodeString(text)
	reader := codec.NewReader(fields)
	cluster, completeThrough, hasOmitted := reader.ReadBytes(clusterPrefixSize), reader.ReadUint64(), reader.ReadBool()
	token := &searchToken{
		completeThrough: evidence.Time(completeThrough),
		after: &store.TimeKey{
			Latest: evidence.Time(reader.ReadUint64()), Sender: string(reader.ReadBytes8()), Sequence: reader.ReadUint64(),
		},
		snapshot: codec.ReadList(reader, "sequence", len(fields), reader.ReadUvarint),
	}
	if hasOmitted {
		token.omitted = make([]evidence.SequenceRange, len(token.snapshot))
		// A token of an earlier release ends here.
		for sender := 0; sender < len(token.omitted) && len(reader.GetRemaining()) > 0; sender++ {
			token.omitted[sender] = evidence.SequenceRange{First: reader.ReadUvarint(), Last: reader.ReadUvarint()}
		}
	}
	if err != nil || reader.Finish() != nil {
		return nil, fmt.Errorf("%w: pass the value exactly as the node returned it, with the same order", store.ErrCursorMalformed)
	} else if !slices.Equal(cluster, s.clusterID[:clusterPrefixSize]) {
		return nil, store.ErrCursorInvalid
	}
	return token, nil
}

// readSearch returns the search in time order that the request asks for, or nil if it asks for delivery order.
func (p *parameters) readSearch(filter store.Filter, limit int) *history.Search {
	order := client.Order(p.readChoice("order", string(client.OrderTime), string(client.OrderTimeDescending)))
	search := &history.Search{
		Filter: filter, Limit: limit, IsDescending: order == client.OrderTimeDescending, IsLatestPerKey: p.readBool("latest_per_key"),
		MaxLatest: math.MaxInt64,
	}
	if asOf := p.readText("as_of"); asOf != "" {
		if search.MaxLatest = p.readTimeSpan("as_of").Earliest; !search.IsLatestPerKey {
			p.recordError("as_of", asOf, "it only together with latest_per_key=true")
		}
	}
	if order == "" && !search.IsLatestPerKey {
		return nil
	}
	return search
}

// startSearch returns the token of the request, or one without a position for its first page.
func (s *Server) startSearch(query *parameters) (*searchToken, error) {
	allowsStale := query.readBool("allow_stale")
	if text := query.readText("page_token"); text != "" {
		token, err := s.parseSearchToken(text)
		if err == nil && token.completeThrough == 0 && !allowsStale {
			return nil, errPartialToken
		}
		return token, err
	}
	token := &searchToken{snapshot: s.history.ListLastSequences()}
	if allowsStale {
		token.omitted = s.history.ListUnfetchedRanges(token.snapshot)
	}
	if completeThrough := query.completeness.CompleteThrough; completeThrough != nil && token.omitted == nil {
		token.completeThrough = *completeThrough
	}
	return token, nil
}

func (s *Server) serveSearch(ctx context.Context, response http.ResponseWriter, query *parameters, search *history.Search) error {
	if query.completeness == nil && query.readText("page_token") == "" {
		return errMustConfirm
	}
	token, err := s.startSearch(query)
	if err != nil {
		return toPageProblem(err, query.readText("page_token"))
	}
	search.Snapshot, search.After, search.Omitted = token.snapshot, token.after, token.omitted
	page, err := s.history.Search(ctx, *search)
	switch isAhead := errors.Is(err, store.ErrCursorInvalid); {
	case isAhead && query.completeness == nil:
		query.needsCurrentStore = true
		return errMustConfirm // The node that issued the token may be ahead of this one.
	case isAhead && query.completeness.CompleteThrough == nil:
		return newProblem(client.CodeCatchingUp, "the node lacks bulletins that page_token covers: retry later, or ask another node")
	case err != nil:
		return toPageProblem(err, query.readText("page_token"))
	}
	if query.completeness = (&client.Completeness{MayBePartial: true}); token.completeThrough != 0 {
		query.completeness = &client.Completeness{CompleteThrough: &token.completeThrough}
	}
	query.reportGaps(s.history.SelectGaps(computeGapFilter(search, page.Records)))
	trailer := pageTrailer{OverlappingKeys: page.OverlappingKeys, Completeness: *query.completeness}
	if token.after = page.Next; page.Next != nil {
		trailer.NextPageToken = s.formatSearchToken(token)
	}
	// A stream from the snapshot would miss the bulletins that an upper bound, or the start from a checkpoint, has left out.
	if token.omitted == nil && query.readText("as_of") == "" && query.readText("to_time") == "" {
		trailer.Position = &client.Position{Cluster: s.clusterID.String(), After: client.Sequences{}}
		for sender, name := range s.history.ListSenderNames()[:len(token.snapshot)] {
			if sequence := token.snapshot[sender]; sequence > 0 {
				trailer.Position.After[name] = sequence
			}
		}
	}
	return writePage(response, len(page.Records), func(index int) *evidence.Record { return &page.Records[index] }, &trailer)
}

// computeGapFilter returns a filter for the lost bulletins that could have changed the result of search, whose page is records.
func computeGapFilter(search *history.Search, records []evidence.Record) store.Filter {
	filter, timeRange := search.Filter, allTime
	if filter.Range != nil {
		timeRange = *filter.Range
	}
	if search.IsLatestPerKey && search.Key != "" && len(records) > 0 {
		timeRange.Earliest = max(timeRange.Earliest, records[0].Interval.Earliest)
	}
	timeRange.Latest = min(timeRange.Latest, search.MaxLatest)
	filter.Range = &timeRange
	return filter
}
