package client

import (
	"context"
	"net/url"
	"strconv"
)

// UpgradeStatus shows which members have staged a binary of a later peer protocol.
type UpgradeStatus struct {
	// Protocol is that of the group.
	Protocol uint64 `json:"protocol"`
	// RequiredCount is the number of members that must be UpgradeStaged with one protocol.
	RequiredCount int `json:"required_count"`
	// Member is the name of the node that answers.
	Member string `json:"member"`
	// StagedError is why its own staged binary is UpgradeUnusable.
	StagedError string          `json:"staged_error,omitempty"`
	Members     []MemberUpgrade `json:"members"`
}

// The values of MemberUpgrade.State.
const (
	// UpgradeUnknown is that of a member that has given no valid answer.
	UpgradeUnknown   = "unknown"
	UpgradeNotStaged = "not_staged"
	// UpgradeUnusable means that the staged binary has changed, or refuses the node's settings.
	UpgradeUnusable = "unusable"
	// UpgradeNotVoting means that the member has staged a binary, and counts once it votes and its time source works.
	UpgradeNotVoting = "not_voting"
	UpgradeStaged    = "staged"
)

// MemberUpgrade is what one member reports about itself.
type MemberUpgrade struct {
	Name  string `json:"name"`
	State string `json:"state"`
	// Release is that of the running binary.
	Release        string `json:"release,omitempty"`
	StagedProtocol uint64 `json:"staged_protocol,omitzero"`
	StagedRelease  string `json:"staged_release,omitempty"`
	StagedSHA256   string `json:"staged_sha256,omitempty"`
}

// GetUpgradeStatus makes the node ask all members what they have staged.
func (c *Client) GetUpgradeStatus(ctx context.Context) (*UpgradeStatus, error) {
	return getJSON[UpgradeStatus](ctx, c, "/v1/upgrade", nil)
}

// ApplyUpgrade makes the group adopt protocol, after which each node executes the binary that its own operator has staged.
// It is idempotent: call it again after CodeOutcomeUnknown.
func (c *Client) ApplyUpgrade(ctx context.Context, protocol uint64) error {
	parameters := url.Values{"protocol": {strconv.FormatUint(protocol, 10)}}
	return c.fetchJSON(ctx, "/v1/upgrade", parameters, []byte{}, publishTimeouts, &struct{}{})
}
