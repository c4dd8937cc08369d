package report

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/terminal"
)

// bulletinRow has the members of a record, and the auditor's additions.
type bulletinRow struct {
	Sender    string `json:"sender"`
	LegalName string `json:"legal_name"`
	Sequence  uint64 `json:"sequence"`
	evidence.ContentJSON
	IsBodyWithheld bool                   `json:"body_withheld,omitzero"`
	Interval       evidence.Interval      `json:"interval"`
	Digest         evidence.Digest        `json:"digest,omitzero"`
	Release        *evidence.Interval     `json:"release,omitzero"`
	Cutoff         evidence.CutoffVerdict `json:"cutoff,omitempty"`
}

var bulletinColumns = []string{
	"sender", "legal_name", "sequence", "earliest", "latest", "cutoff", "released_by",
	"id", "topic", "headers", "refs", "body_form", "body", "digest",
}

func (r *reporter) newBulletinRow(bulletin *evidence.ExportedBulletin) *bulletinRow {
	sender, _ := r.roster.FindMember(bulletin.Sender)
	item := &bulletinRow{
		Sender: bulletin.Sender, LegalName: r.roster.Members[sender].LegalName, Sequence: bulletin.Sequence,
		ContentJSON: evidence.NewContentJSON(&bulletin.Content), IsBodyWithheld: bulletin.IsBodyWithheld,
		Interval: bulletin.Interval, Digest: bulletin.Digest, Release: bulletin.Release,
		Cutoff: r.compareWithCutoff(bulletin),
	}
	if item.IsBodyWithheld {
		item.Body = nil
	}
	return item
}

// getBody returns the body and its form: "text", "base64" or "withheld".
func (b *bulletinRow) getBody() (body, form string) {
	switch {
	case b.Body != nil:
		return *b.Body, "text"
	case b.BodyBase64 != nil:
		return *b.BodyBase64, "base64"
	}
	return "", "withheld"
}

// formatBody quotes a text body, so that it cannot be taken for one of the other forms.
func (b *bulletinRow) formatBody() string {
	body, form := b.getBody()
	if form == "text" {
		return strconv.QuoteToGraphic(body)
	}
	return strings.TrimSpace(fmt.Sprintf("(%s) %s", form, body))
}

func (b *bulletinRow) formatHeaders() string {
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(b.Headers)) {
		pairs = append(pairs, strconv.QuoteToGraphic(name)+": "+strconv.QuoteToGraphic(b.Headers[name]))
	}
	return strings.Join(pairs, ", ")
}

func (b *bulletinRow) formatRefs() string {
	var names []string
	for _, ref := range b.Refs {
		names = append(names, fmt.Sprintf("%s:%d", ref.Sender, ref.Sequence))
	}
	return strings.Join(names, " ")
}

func (b *bulletinRow) formatLine() string {
	fields := []string{fmt.Sprintf("%s:%d", b.Sender, b.Sequence), formatInterval(b.Interval)}
	if b.Cutoff != "" {
		fields = append(fields, fmt.Sprintf("%-16s", b.Cutoff))
	}
	if b.ID != "" {
		fields = append(fields, "id="+strconv.QuoteToGraphic(b.ID))
	}
	if b.Topic != "" {
		fields = append(fields, "topic="+strconv.QuoteToGraphic(b.Topic))
	}
	return strings.Join(append(fields, b.formatBody()), "  ")
}

func (b *bulletinRow) formatCSVFields() []string {
	body, form := b.getBody()
	var releasedBy, digest string
	if b.Release != nil {
		releasedBy = b.Release.Latest.String()
	}
	if !b.IsBodyWithheld {
		digest = b.Digest.String()
	}
	return []string{
		b.Sender, escapeCSVField(b.LegalName), strconv.FormatUint(b.Sequence, 10),
		b.Interval.Earliest.String(), b.Interval.Latest.String(), string(b.Cutoff), releasedBy,
		escapeCSVField(b.ID), escapeCSVField(b.Topic), escapeCSVField(b.formatHeaders()), b.formatRefs(), form,
		escapeCSVField(body), digest,
	}
}

func (b *bulletinRow) writeFields(page *page) {
	page.writeField("Sender", member{Name: b.Sender, LegalName: b.LegalName}.formatNames())
	page.writeField("Sequence", strconv.FormatUint(b.Sequence, 10))
	page.writeField("ID", terminal.Escape(b.ID))
	page.writeField("Topic", terminal.Escape(b.Topic))
	page.writeField("Headers", b.formatHeaders())
	page.writeField("Refers to", b.formatRefs())
	page.writeField("Body", b.formatBody())
	page.writeField("Digest", b.Digest.String())
}

const intervalMeaning = "A bulletin existed, and an honest member held it, no later than the end of its interval, " +
	"whatever the sender did. If the sender is honest, its node accepted the bulletin inside the interval."
