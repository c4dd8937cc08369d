package api

import (
	"context"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// chainWriter passes each link of one part to write at most once.
type chainWriter struct {
	reader *store.LinkReader
	write  func(evidence.Delivery) error
	// heights has, by sender, that of the last written link.
	heights []uint64
	// connections is keyed by sender. mustConnect is false if an unreadable link may end one.
	connections map[int]chainConnection
	mustConnect bool
}

// finishConnection writes the opening entries that follow sender's written links, up to the end of its connection.
func (w *chainWriter) finishConnection(ctx context.Context, sender int) error {
	if each, exists := w.connections[sender]; exists && w.heights[sender] >= each.start.Height {
		return w.writeOpenings(ctx, sender, w.heights[sender], each.lastHeight, w.mustConnect)
	}
	return nil
}

func (w *chainWriter) writeLink(ctx context.Context, link evidence.Delivery) error {
	if sender := link.Ready.Sender; link.Ready.Height > max(w.heights[sender]+1, w.connections[sender].lastHeight) { // It follows a loss.
		if err := w.finishConnection(ctx, sender); err != nil {
			return err
		}
	}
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
		} else if err := w.writeLink(ctx, link); err != nil {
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
	writer := chainWriter{
		reader: p.parts[index].Store.NewLinkReader(), write: write, heights: make([]uint64, len(manifest.Ranges)),
		connections: p.findConnections(index), mustConnect: p.mustProve,
	}
	for sender, sequences := range manifest.Ranges {
		each, exists := writer.connections[sender]
		if exists && (sequences.GetCount() == 0 || sequences.First == each.start.LastSequence+1) {
			if err := writer.writeOpenings(ctx, sender, each.start.Height, each.lastHeight, p.mustProve); err != nil {
				return err
			}
		}
	}
	if err := p.scanPart(ctx, index, func(link evidence.Delivery) error { return writer.writeLink(ctx, link) }); err != nil {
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
		} else if err := writer.finishConnection(ctx, sender); err != nil {
			return err
		}
	}
	return nil
}

// chainConnection is a sender's links from its head in the start checkpoint to that in the end checkpoint or the closing, or to a loss.
type chainConnection struct {
	start      evidence.ChainLength
	lastHeight uint64
}

// findConnections returns, by sender, those of the part at index that a verifier follows.
func (p *exportPlan) findConnections(index int) map[int]chainConnection {
	part, connections := p.parts[index], map[int]chainConnection{}
	if p.period == nil || p.period.start.Checkpoint == nil || p.period.start.part != part || p.period.start.Digests == nil {
		return nil
	}
	losses := p.parts[len(p.parts)-1].File.ListLosses(part.File.Roster.Epoch)
	for sender, start := range p.period.start.Lengths {
		each := chainConnection{start: start}
		if p.period.end.part == part {
			each.lastHeight = p.period.end.Lengths[sender].Height
		} else {
			each.lastHeight = part.GetRetainedHeads()[sender].Height
		}
		for _, loss := range losses {
			if loss.Sender == part.File.Roster.Members[sender].Name && loss.After.Height >= start.Height {
				each.lastHeight = min(each.lastHeight, loss.After.Height)
			}
		}
		if start.Height > 0 {
			connections[sender] = each
		}
	}
	return connections
}
