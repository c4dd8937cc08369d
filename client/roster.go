package client

import (
	"context"
	"fmt"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// GetRoster returns the roster of the node's current epoch, with its predecessors and their closings. Its signatures
// are verified. To trust it without trusting the node, check it against a known roster with RosterFile.MergeEpochs.
func (c *Client) GetRoster(ctx context.Context) (*evidence.RosterFile, error) {
	return c.fetchRoster(ctx, nil, lookupTimeouts)
}

// ApplyRoster makes the group adopt a fully signed successor, and returns the result of GetRoster afterwards. It is
// idempotent: call it again after CodeOutcomeUnknown. CodeRosterConflict means that the group has chosen another successor.
func (c *Client) ApplyRoster(ctx context.Context, successor *evidence.RosterFile) (*evidence.RosterFile, error) {
	body, err := successor.Encode()
	if err != nil {
		return nil, err
	}
	return c.fetchRoster(ctx, body, publishTimeouts)
}

func (c *Client) fetchRoster(ctx context.Context, body []byte, limits timeouts) (*evidence.RosterFile, error) {
	text, err := c.fetchDocument(ctx, "/v1/roster", nil, body, limits)
	if err != nil {
		return nil, err
	}
	file, err := evidence.ParseRosterFile(text)
	if err == nil {
		err = file.Verify()
	}
	if err != nil {
		return nil, fmt.Errorf("the node's roster: %w", err)
	}
	return file, nil
}
