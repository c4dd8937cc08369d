package api

import (
	"context"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// chainWriter passes each link of one part to write at most once.
type chainWriter struct {
	reader *store.LinkReader
	write  func(evidence.Delivery) error
	// heights has, by sender, that of the last written link.
	heights []uint64
}

func (w *chainWriter) writeLink(link evidence.Delivery) error {
	if link.Ready.Height <= w.heights[link.Ready.Sender] { // An earlier read has continued to a certificate.
		return nil
	}
	w.heights[link.Ready.Sender] = link.Ready.Height
	return w.write(link)
}

// writeOpenings writes sender's consecutive opening entries above height, up to lastHeight and then to a certificate.
// Unless isRequired, it ends at an unreadable link.
func (w *chainWriter) writeOpenings(ctx context.Context, sender int, height, lastHeight uint64, isRequired bool) error {
	for isCertified := true; height < lastHeight || !isCertified; height++ {
		link, err := w.reader.ReadLink(ctx, sender, height+1)
		if isCertified && (err == nil && link.GetOpening() == nil || err != nil && !isRequired) {
			return nil
		} else if err != nil {
			return err
		} else if err := w.writeLink(link); err != nil {
			return err
		}
		isCertified = link.Certificate != nil
	}
	return nil
}

// writePartLinks passes to write the links of scanPart, the opening entries that connect them to the start checkpoint,
// and those that lead to the heads that manifest requires, or to the closing.
func (p *exportPlan) writePartLinks(
	ctx context.Context, index int, manifest *evidence.ExportManifest, write func(evidence.Delivery) error,
) error {
	writer := chainWriter{reader: p.parts[index].Store.NewLinkReader(), write: write, heights: make([]uint64, len(manifest.Ranges))}
	connections := p.listConnections(index)
	for _, each := range connections {
		if sequences := manifest.Ranges[each.sender]; sequences.GetCount() == 0 || sequences.First == each.start.LastSequence+1 {
			if err := writer.writeOpenings(ctx, each.sender, each.start.Height, each.lastHeight, p.mustProve); err != nil {
				return err
			}
		}
	}
	if err := p.scanPart(ctx, index, writer.writeLink); err != nil {
		return err
	}
	for sender, height := range writer.heights {
		requiredHeight := manifest.GetRequiredHead(sender).Height
		for _, loss := range p.listLostOpenings(p.parts[index], sender) {
			if loss.LastHeight < requiredHeight {
				height = max(height, loss.LastHeight)
			}
		}
		if err := writer.writeOpenings(ctx, sender, height, requiredHeight, true); err != nil {
			return err
		}
	}
	for _, each := range connections {
		if height := writer.heights[each.sender]; height >= each.start.Height {
			if err := writer.writeOpenings(ctx, each.sender, height, each.lastHeight, p.mustProve); err != nil {
				return err
			}
		}
	}
	return nil
}

// chainConnection is a sender's links from its head in the start checkpoint to that in the end checkpoint or the closing.
type chainConnection struct {
	sender     int
	start      evidence.ChainLength
	lastHeight uint64
}

// listConnections returns those of the part at index that a verifier follows.
func (p *exportPlan) listConnections(index int) (connections []chainConnection) {
	part := p.parts[index]
	if p.period == nil || p.period.start.Checkpoint == nil || p.period.start.part != part || p.period.start.Digests == nil {
		return nil
	}
	losses := p.parts[len(p.parts)-1].File.ListLosses(part.File.Roster.Epoch)
	for sender, start := range p.period.start.Lengths {
		isOfSender := func(loss evidence.Loss) bool { return loss.Sender == part.File.Roster.Members[sender].Name }
		if start.Height == 0 || slices.ContainsFunc(losses, isOfSender) {
			continue
		}
		each := chainConnection{sender: sender, start: start}
		if p.period.end.part == part {
			each.lastHeight = p.period.end.Lengths[sender].Height
		} else {
			each.lastHeight = part.GetRetainedHeads()[sender].Height
		}
		connections = append(connections, each)
	}
	return connections
}
