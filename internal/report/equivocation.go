package report

import (
	"fmt"

	"github.com/hillcrest-clearing/quorate/evidence"
)

type equivocationFindings struct {
	Member   member `json:"member"`
	Conflict string `json:"conflict"`
}

func (r *reporter) verifyEquivocation(document []byte) (findings, error) {
	if r.Cutoff != nil {
		return nil, ErrNoBulletins
	}
	roster, equivocation, err := r.trusted.VerifyEquivocationProof(document)
	if err != nil {
		return nil, err
	}
	r.selectRosters(roster)
	result := &equivocationFindings{Member: r.getMember(equivocation.First.GetHeader().Sender)}
	switch first := equivocation.First.(type) {
	case *evidence.Batch:
		sequence := max(first.FirstSequence, equivocation.Second.(*evidence.Batch).FirstSequence)
		result.Conflict = fmt.Sprintf("two different batches of bulletins that both hold sequence %d", sequence)
	case *evidence.Ready:
		result.Conflict = fmt.Sprintf("two different ready entries at height %d of its chain", first.Height)
	}
	r.summary.Equivocation = result
	r.writeOnlyRow([]string{"member", "legal_name", "conflict"},
		[]string{result.Member.Name, escapeCSVField(result.Member.LegalName), result.Conflict})
	return result, nil
}

func (e *equivocationFindings) getConclusion() string {
	return e.Member.Name + " signed two statements that contradict each other."
}

func (e *equivocationFindings) writeText(page *page) {
	page.writeHeading("Misbehavior")
	page.writeField("Member", e.Member.formatNames())
	page.writeField("Signed", e.Conflict)
	page.writeParagraph("A correct node never signs both, even after it loses its disk. The member's node was faulty, " +
		"or someone else has its key. The group confirms at most one of the two.")
}
