package history

import (
	"context"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// ListTrustedLinks returns links of member that the store or the later rosters name. One is near height, if the store has one above it.
func (p *Part) ListTrustedLinks(ctx context.Context, member int, height uint64) []evidence.Position {
	head, reader := p.Store.GetHead(member), p.Store.NewLinkReader()
	if p.getUnprovenChains()[member] != nil && head.Height < p.GetRetainedHeads()[member].Height {
		head = evidence.Head{} // No stored link is proven.
	}
	trusted := []evidence.Position{head.Position}
	for distance := uint64(1); height+distance <= head.Height; distance *= 2 {
		if link, err := reader.ReadLink(ctx, member, height+distance); err == nil {
			trusted = append(trusted, evidence.Position{Height: link.Ready.Height - 1, Digest: link.Ready.Predecessor})
			break
		}
	}
	if end := p.end.Load(); end != nil {
		trusted = append(trusted, end.closing.Heads[member])
		for _, loss := range end.losses {
			if loss.Sender == p.File.Roster.Members[member].Name {
				trusted = append(trusted, loss.After)
			}
		}
	}
	return trusted
}
