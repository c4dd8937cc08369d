package api

import (
	"context"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// writePartLinks passes to write the links of scanPart, and then the opening entries that lead to the heads that manifest requires.
func (p *exportPlan) writePartLinks(
	ctx context.Context, index int, manifest *evidence.ExportManifest, write func(evidence.Delivery) error,
) error {
	heights, reader := make([]uint64, len(manifest.Ranges)), p.parts[index].Store.NewLinkReader()
	err := p.scanPart(ctx, index, func(link evidence.Delivery) error {
		if link.Ready.Height <= heights[link.Ready.Sender] { // The previous scan ended at a certificate beyond lost opening entries.
			return nil
		}
		heights[link.Ready.Sender] = link.Ready.Height
		return write(link)
	})
	for sender, height := range heights {
		requiredHeight := manifest.GetRequiredHead(sender).Height
		for _, loss := range p.listLostOpenings(p.parts[index], sender) {
			if loss.LastHeight < requiredHeight {
				height = max(height, loss.LastHeight)
			}
		}
		for isCertified := true; err == nil && (height < requiredHeight || !isCertified); height++ {
			var link evidence.Delivery
			if link, err = reader.ReadLink(ctx, sender, height+1); err == nil {
				isCertified, err = link.Certificate != nil, write(link)
			}
		}
	}
	return err
}
