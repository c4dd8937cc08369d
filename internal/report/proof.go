package report

import (
	"fmt"
	"strings"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/terminal"
)

type proofFindings struct {
	Bulletin         *bulletinRow `json:"bulletin"`
	IsConfirmed      bool         `json:"confirmed"`
	IsOutsideHistory bool         `json:"outside_history,omitzero"`
	Witnesses        []witness    `json:"witnesses"`
	listsWitnesses   bool
	isTwoPhase       bool
	isForgeable      bool
	cutoffTerms      *cutoffTerms
}

// witness is a member's signed clock reading, taken when it held the bulletin.
type witness struct {
	member
	evidence.Interval
}

func (r *reporter) verifyProof(document []byte) (findings, error) {
	proof, err := r.trusted.VerifyProof(document)
	if err != nil {
		return nil, err
	}
	r.selectRosters(proof.Roster)
	result := &proofFindings{
		Bulletin:    r.newBulletinRow(&evidence.ExportedBulletin{Record: proof.Record, Release: proof.Release}),
		IsConfirmed: proof.IsConfirmed, listsWitnesses: r.ListsRows, cutoffTerms: r.getCutoffTerms(proof.Roster),
	}
	result.IsOutsideHistory, result.isTwoPhase = proof.IsOutsideHistory, proof.Roster.IsTwoPhase()
	result.isForgeable = r.trusted.IsForgeable(proof.Roster.Epoch)
	if !proof.IsConfirmed {
		r.warnings = append(r.warnings, "the file does not prove that the group delivered this bulletin.")
	}
	if proof.IsOutsideHistory {
		r.warnings = append(r.warnings, "the bulletin is outside the retained history.")
	}
	for _, vote := range proof.Witnesses {
		result.Witnesses = append(result.Witnesses, witness{member: r.getMember(vote.Voter), Interval: vote.Interval})
	}
	r.summary.Proof = result
	r.writeOnlyRow(bulletinColumns, result.Bulletin.formatCSVFields())
	return result, nil
}

func (p *proofFindings) getConclusion() string {
	if p.IsOutsideHistory {
		return fmt.Sprintf("%s, outside the retained history: %s sent this bulletin as its sequence %d.",
			describeOutcome(p.IsConfirmed), p.Bulletin.Sender, p.Bulletin.Sequence)
	}
	return fmt.Sprintf("%s sent this bulletin as its sequence %d, and the group %s it.",
		p.Bulletin.Sender, p.Bulletin.Sequence, describeOutcome(p.IsConfirmed))
}

func describeOutcome(isConfirmed bool) string {
	if isConfirmed {
		return "confirmed"
	}
	return "certified"
}

const certifiedMeaning = "A certified bulletin has no confirming votes in this file. If its sender withheld the certificate, " +
	"a change of the roster can drop it, and the group can confirm other content under its sequence. " +
	"A roster file with the closing of its epoch (quorate roster fetch) settles that, and so can another member's evidence."

const outsideHistoryMeaning = "The group has since continued from backups that lack such a bulletin. " +
	"No node serves it any more, and its id can have another record."

func (p *proofFindings) writeText(page *page) {
	bulletin := p.Bulletin
	page.writeHeading("Bulletin")
	bulletin.writeFields(page)
	if p.IsConfirmed {
		page.writeParagraph("No other content or interval can be confirmed for this sender and sequence.")
	} else {
		page.writeParagraph("%s", certifiedMeaning)
	}
	if p.IsOutsideHistory {
		page.writeParagraph("%s", outsideHistoryMeaning)
	}

	page.writeHeading("Time (UTC)")
	page.writeField("Earliest", bulletin.Interval.Earliest.String())
	page.writeField("Latest", fmt.Sprintf("%s (%s later)", bulletin.Interval.Latest, bulletin.Interval.GetWidth()))
	switch {
	case bulletin.Release != nil:
		page.writeField("Released", "by "+bulletin.Release.Latest.String())
	case p.isForgeable:
		page.writeField("Released", "not proven: retired keys and faulty members can be a quorum of this epoch")
	default:
		page.writeField("Released", "not proven: this file has no confirming votes")
	}
	page.writeParagraph("%s A sender can withhold a bulletin that has its interval. Once it is released, "+
		"an honest member holds its certificate, and the group delivers it without the sender.", intervalMeaning)

	if terms := p.cutoffTerms; terms != nil {
		page.writeHeading(fmt.Sprintf("Cutoff %s: %s", terms.cutoff, formatVerdict(bulletin.Cutoff)))
		page.writeParagraph("%s", terms.describeVerdict(bulletin.Cutoff))
	}
	p.writeWitnesses(page)
}

func (p *proofFindings) writeWitnesses(page *page) {
	heading := "Witnesses: the clocks of %s bound the interval"
	if p.isTwoPhase {
		heading = "Witnesses: %s confirmed the bulletin and its interval"
	}
	page.writeHeading(fmt.Sprintf(heading, terminal.FormatCount(len(p.Witnesses), "member")))
	names, table := []string{}, [][]string{{"Member", "Earliest", "Latest", "Legal name"}}
	for _, witness := range p.Witnesses {
		names = append(names, witness.Name)
		table = append(table, []string{
			witness.Name, witness.Earliest.String(), witness.Latest.String(), terminal.Escape(witness.LegalName),
		})
	}
	if p.listsWitnesses {
		page.writeTable(table)
	} else {
		page.writeParagraph("%s. Add --list for their legal names and signed times.", strings.Join(names, ", "))
	}
}
