package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/keyfile"
)

// memberLookupInterval spaces the attempts to learn whether a name is a member's.
const memberLookupInterval = 250 * time.Millisecond

// lineIndex holds what one line cannot show to be valid.
type lineIndex struct {
	// firstUses has the first line of each id, and refLineNumbers that of each sender in refs.
	firstUses      map[string]idUse
	refLineNumbers map[string]int
	// defaultNotAfter is that of the lines without one, or nil.
	defaultNotAfter *evidence.Time
}

type idUse struct {
	lineNumber  int
	contentHash [sha256.Size]byte
	notAfter    evidence.Time
}

// addLine returns an error if an earlier line has the id of line with other content or another deadline.
func (i *lineIndex) addLine(line *inputLine) error {
	for _, ref := range line.item.Refs {
		if _, isKnown := i.refLineNumbers[ref.Sender]; !isKnown {
			i.refLineNumbers[ref.Sender] = line.number
		}
	}
	content, err := json.Marshal(evidence.NewContentJSON(&line.item.Content), json.Deterministic(true))
	if err != nil {
		return err
	}
	use := idUse{lineNumber: line.number, contentHash: sha256.Sum256(content), notAfter: math.MaxInt64}
	if notAfter := cmp.Or(line.item.NotAfter, i.defaultNotAfter); notAfter != nil {
		use.notAfter = *notAfter
	}
	if first, isUsed := i.firstUses[line.item.ID]; !isUsed {
		i.firstUses[line.item.ID] = use
	} else if first.contentHash != use.contentHash {
		return fmt.Errorf("id %q is that of line %d, which has other content", line.item.ID, first.lineNumber)
	} else if first.notAfter != use.notAfter {
		return fmt.Errorf("id %q is that of line %d, which has another not_after", line.item.ID, first.lineNumber)
	}
	return nil
}

// validateLines checks all of a seekable input, so that a typing error does not leave it
// half published, and rewinds it. For a pipe it does nothing and returns 0.
func (p *publishCommand) validateLines(node *client.Client, input *os.File) (lineCount int64, err error) {
	offset, err := input.Seek(0, io.SeekCurrent)
	if err != nil {
		return 0, nil
	}
	index := lineIndex{firstUses: map[string]idUse{}, refLineNumbers: map[string]int{}, defaultNotAfter: p.notAfter}
	for line := range scanLines(input, p.id) {
		if line.err != nil {
			return 0, newUsageError(line.err)
		} else if err := index.addLine(&line); err != nil {
			return 0, newUsageError(fmt.Errorf("%s line %d: %w", input.Name(), line.number, err))
		}
		lineCount++
	}
	numbers := index.refLineNumbers
	for _, sender := range slices.SortedFunc(maps.Keys(numbers), func(left, right string) int { return numbers[left] - numbers[right] }) {
		if isMember, err := p.lookUpMember(p.command.Context(), node, sender); err != nil {
			return 0, p.classifyFailure(fmt.Errorf("check the refs of line %d: %w", numbers[sender], err))
		} else if !isMember {
			return 0, newUsageError(fmt.Errorf("%s line %d: refs has the sender %q, which is not a member of the roster",
				input.Name(), numbers[sender], sender))
		}
	}
	if lineCount > 1 { // The node refuses a single line whole.
		if err := p.checkTokenLimits(node, input, offset); err != nil {
			return 0, err
		}
	}
	_, err = input.Seek(offset, io.SeekStart)
	return lineCount, err
}

// checkTokenLimits reads input from offset again, if the token is limited to some topics or ids.
func (p *publishCommand) checkTokenLimits(node *client.Client, input *os.File, offset int64) error {
	rights, err := p.fetchTokenLimits(p.command.Context(), node)
	if err != nil {
		return p.classifyFailure(fmt.Errorf("get the limits of the token: %w", err))
	} else if !rights.HasScope() {
		return nil
	} else if _, err := input.Seek(offset, io.SeekStart); err != nil {
		return err
	}
	if p.id == p.generatedID {
		p.id = rights.IDPrefix + p.generatedID
	}
	for line := range scanLines(input, p.id) {
		if line.err != nil {
			return newUsageError(line.err)
		} else if err := cmp.Or(rights.CheckTopic(line.item.Topic), rights.CheckID(line.item.ID)); err != nil {
			return p.classifyFailure(fmt.Errorf("%s line %d: the token %w", input.Name(), line.number, err))
		}
	}
	return nil
}

// fetchTokenLimits retries for retryTimeout. It returns no limits if the status is refused, as by a proxy that passes only publishes.
func (p *publishCommand) fetchTokenLimits(ctx context.Context, node *client.Client) (keyfile.Rights, error) {
	for deadline := time.Now().Add(p.retryTimeout); ; time.Sleep(memberLookupInterval) {
		status, err := node.GetStatus(ctx)
		switch code := findRefusal(err).Status; {
		case err == nil:
			return keyfile.Rights{PublishTopics: status.PublishTopics, ReadTopics: status.ReadTopics, IDPrefix: status.IDPrefix}, nil
		case code > 0 && code < http.StatusInternalServerError && code != http.StatusTooManyRequests:
			return keyfile.Rights{}, nil
		case !time.Now().Before(deadline):
			return keyfile.Rights{}, err
		}
	}
}

// lookUpMember reports whether name is that of a current or former member. It retries for retryTimeout.
// A read of a record, unlike the status, denies a name only if the node has confirmed that it has the latest roster.
func (p *publishCommand) lookUpMember(ctx context.Context, node *client.Client, name string) (isMember bool, err error) {
	for deadline := time.Now().Add(p.retryTimeout); ; time.Sleep(memberLookupInterval) {
		status, err := node.GetStatus(ctx)
		if err == nil {
			if _, isFormer := status.FormerSequences[name]; isFormer ||
				slices.ContainsFunc(status.Senders, func(sender client.SenderStatus) bool { return sender.Member == name }) {
				return true, nil
			}
			_, err = node.GetRecord(ctx, name, 1)
		}
		switch {
		case err == nil || client.HasCode(err, client.CodeNotDelivered):
			return true, nil
		case status != nil && client.HasCode(err, client.CodeNotFound):
			return false, nil
		case client.HasCode(err, client.CodeUnauthorized) || !time.Now().Before(deadline):
			return false, err
		}
	}
}
