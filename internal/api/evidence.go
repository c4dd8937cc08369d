package api

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/attestation"
	"github.com/hillcrest-clearing/quorate/internal/chainproof"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
	"github.com/hillcrest-clearing/quorate/internal/wait"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// The endpoints under /v1/evidence serve followers and verified subscriptions, which verify all that they get.
// docs/followers.md has the formats.

var binaryContentType = []string{"application/octet-stream"}

// readPart reads the parameter epoch.
func (p *parameters) readPart() (*history.Part, error) {
	epoch, parts := p.parsePositiveInteger("epoch", p.readText("epoch")), p.history.ListParts()
	if p.err != nil {
		return nil, p.err
	} else if epoch > uint64(len(parts)) {
		return nil, newProblem(client.CodeCatchingUp, "parameter epoch is %d, and this node is in epoch %d", epoch, len(parts))
	}
	return parts[epoch-1], nil
}

// readPerMember reads one number for each member of roster. An empty item is wire.SkipSender.
func (p *parameters) readPerMember(name string, roster *evidence.Roster) (numbers []uint64) {
	var err error
	for text := range strings.SplitSeq(p.readText(name), ",") {
		number := uint64(wire.SkipSender)
		if text != "" && err == nil {
			number, err = strconv.ParseUint(text, 10, 64)
		}
		numbers = append(numbers, number)
	}
	if err != nil || len(numbers) != roster.GetMemberCount() {
		p.recordError(name, p.readText(name), "a number or nothing for each member of the epoch, with commas between them")
	}
	return numbers
}

// handleGetHeights writes a u64 for each member: the height of the link that has its sequence, or 0 for an empty item.
func (s *Server) handleGetHeights(response http.ResponseWriter, _ *http.Request, query *parameters) error {
	part, err := query.readPart()
	if err != nil {
		return err
	}
	sequences := query.readPerMember("sequences", part.File.Roster)
	if query.err != nil {
		return query.err
	}
	var body []byte
	for member, sequence := range sequences {
		height := uint64(0)
		if sequence != wire.SkipSender {
			height, err = part.Store.FindHeight(member, sequence)
		}
		if errors.Is(err, store.ErrNotFound) {
			return newProblem(client.CodeCatchingUp, "this node lacks sequence %d of %s in epoch %d",
				sequence, part.File.Roster.Members[member].Name, part.File.Roster.Epoch)
		} else if err != nil {
			return toStorageProblem(err)
		}
		body = codec.AppendUint64(body, height)
	}
	writeBody(response, http.StatusOK, binaryContentType, body)
	return nil
}

// handleGetEntries writes the encoding of chainproof.AppendEntries.
func (s *Server) handleGetEntries(response http.ResponseWriter, request *http.Request, query *parameters) error {
	part, err := query.readPart()
	if err != nil {
		return err
	}
	firstHeights, lastHeights := query.readPerMember("first", part.File.Roster), query.readPerMember("last", part.File.Roster)
	if query.err != nil {
		return query.err
	}
	timeslice.GetTask(request.Context()).SetBacklog(1) // A catch-up waits for the live streams.
	reader := part.Store.NewLinkReader()
	body := chainproof.AppendEntries(nil, firstHeights, lastHeights, func(sender int, height uint64) *evidence.Link {
		if link, err := reader.ReadUncheckedLink(request.Context(), sender, height); err == nil {
			return link.Link
		}
		return nil
	})
	writeBody(response, http.StatusOK, binaryContentType, body)
	return nil
}

// handleGetLinks writes one frame with links above the heights. With stream=true it continues until the epoch is closed,
// with an empty frame after each progress interval without a link.
func (s *Server) handleGetLinks(response http.ResponseWriter, request *http.Request, query *parameters) error {
	part, err := query.readPart()
	if err != nil {
		return err
	}
	heights, isStream := query.readPerMember("heights", part.File.Roster), query.readBool("stream")
	if query.err != nil {
		return query.err
	}
	ctx, task := request.Context(), timeslice.GetTask(request.Context())
	response.Header().Set("X-Accel-Buffering", "no")
	if !isStream {
		task.SetBacklog(1) // A catch-up waits for the live streams.
	}
	writer := frameWriter{response: response, store: part.Store, heights: heights, frameBytes: s.frames.newLease(getConnection(request))}
	defer writer.frameBytes.releaseUnits()
	for hasBegun := false; ; hasBegun = true {
		changed, retryAt := part.Store.GetChangeSignal(), time.Now().Add(slotTimeout)
		links, err := writer.readLinks(ctx)
		isEmpty := len(links) == 0
		if err != nil && !hasBegun {
			return err
		} else if err != nil && toProblem(err, "").Code != client.CodeOverloaded || writer.writeFrame(links) != nil || !isStream {
			return nil // The follower gets the error when it asks again.
		}
		if err != nil { // The memoryBudget refuses without a wait.
			wait.ForDuration(ctx, time.Until(retryAt))
		} else if isEmpty || !hasLinksAbove(part, heights) {
			task.MarkLive()
			if !part.IsClosed() {
				interval, cancel := context.WithTimeout(ctx, progressInterval)
				wait.ForValue(interval, changed)
				cancel()
			}
		}
		if part.IsClosed() {
			return nil
		}
	}
}

func hasLinksAbove(part *history.Part, heights []uint64) bool {
	for sender, head := range part.Store.GetHeads() {
		if head.Height > heights[sender] {
			return true
		}
	}
	return false
}

func (p *parameters) readNonce() (nonce attestation.Nonce) {
	if nonce.UnmarshalText([]byte(p.readText("nonce"))) != nil {
		p.recordError("nonce", p.readText("nonce"), "64 hex digits")
	}
	return nonce
}

func (s *Server) handleGetEndorsement(response http.ResponseWriter, request *http.Request, query *parameters) error {
	nonce := query.readNonce()
	part, err := query.readPart()
	if err != nil {
		return err
	}
	heights, stampEnds := query.readPerMember("heights", part.File.Roster), query.readPerMember("stamps", part.File.Roster)
	if query.err != nil {
		return query.err
	}
	list := &attestation.LinkList{Nonce: nonce, Epoch: part.File.Roster.Epoch}
	for sender, height := range heights {
		if height != wire.SkipSender {
			link := attestation.StampedLink{Sender: sender, Height: height, StampEnd: evidence.Time(stampEnds[sender])}
			list.Links = append(list.Links, link)
		}
	}
	body, err := s.getSource().RequestEndorsement(request.Context(), list)
	if err != nil {
		return toProblem(err, client.CodeCatchingUp)
	}
	writeBody(response, http.StatusOK, binaryContentType, body)
	return nil
}

func (s *Server) handleGetAttestation(response http.ResponseWriter, request *http.Request, query *parameters) error {
	nonce := query.readNonce()
	part, err := query.readPart()
	if err != nil {
		return err
	}
	source := s.getSource()
	if epoch := source.GetRoster().Epoch; epoch != part.File.Roster.Epoch {
		return newProblem(client.CodeCatchingUp, "parameter epoch is %d, and this node is in epoch %d", part.File.Roster.Epoch, epoch)
	}
	signed, err := source.RequestAttestation(request.Context(), nonce)
	if err != nil {
		return toProblem(err, client.CodeCatchingUp)
	}
	writeBody(response, http.StatusOK, binaryContentType, signed.Append(nil))
	return nil
}

// handleGetCheckpoint writes nothing, or: epoch u64 | checkpoint record. Without a time, it has the group sign a new checkpoint.
func (s *Server) handleGetCheckpoint(response http.ResponseWriter, request *http.Request, query *parameters) error {
	search := checkpoint.Search{IsForward: query.readBool("forward")}
	text, source := query.readText("unix_nanoseconds"), s.getSource()
	limit, err := strconv.ParseInt(text, 10, 64)
	if search.Limit = evidence.Time(limit); err != nil && text != "" {
		query.recordError("unix_nanoseconds", text, "an integer")
	}
	if query.err != nil {
		return query.err
	}
	ctx, cancel := context.WithTimeout(request.Context(), defaultWaitTimeout)
	defer cancel()
	var body []byte
	if text == "" {
		epoch := source.GetRoster().Epoch
		signed, err := source.CollectCheckpoint(ctx)
		if err != nil {
			return toProblem(err, client.CodeCatchingUp)
		}
		body = evidence.AppendCheckpointRecord(codec.AppendUint64(nil, epoch), signed)
	} else if found, part := source.FindCheckpoint(ctx, search); found != nil {
		body = evidence.AppendCheckpointRecord(codec.AppendUint64(nil, part.File.Roster.Epoch), found)
	}
	writeBody(response, http.StatusOK, binaryContentType, body)
	return nil
}
