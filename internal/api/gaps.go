package api

import (
	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/history"
)

// listLostSequences returns the last sequence of each sender's last gap that may have had bulletins.
func listLostSequences(gaps []*history.Gap) client.Sequences {
	lost := client.Sequences{}
	for _, gap := range gaps {
		if !gap.PrecedesMembership {
			lost[gap.Sender] = max(lost[gap.Sender], gap.Last)
		}
	}
	return lost
}

// reportGaps marks the answer as partial if there is one of gaps.
func (p *parameters) reportGaps(gaps []*history.Gap) {
	if len(gaps) > 0 {
		p.completeness = &client.Completeness{MayBePartial: true, Lost: listLostSequences(gaps)}
	}
}

func describeGaps(gaps []*history.Gap) (forms []client.Gap) {
	for _, gap := range gaps {
		forms = append(forms, client.Gap{Sender: gap.Sender, FirstSequence: gap.First, LastSequence: gap.Last})
	}
	return forms
}
