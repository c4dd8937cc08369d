package rejoin

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/offload"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// A member holds n answers, each with up to 64 tips for each of n senders, and no tip proves itself. So each answer has an equal
// share of local.Member.MaxResidentBytes for the summaries of its lowest senders. The others wait in pages of that size.

// summarySize and tipSize are sizes in memory.
const summarySize, tipSize = 40, 48

// mergeSummaries removes the merged summaries of answer, and continues with its next page once there is none left.
func (r *Rejoin) mergeSummaries(answer *answer) {
	for r.removeMergedSummaries(answer); len(answer.summaries) == 0 && len(answer.pages) > 0; r.removeMergedSummaries(answer) {
		data, err := r.member.OffloadPool.LoadBlob(answer.pages[0])
		if err != nil {
			return // The answer does not count. The next merge tries again, and the next query replaces it.
		}
		answer.summaries, answer.pages = wire.ReadSenderSummaries(r.member.Roster, codec.NewReader(data)), slices.Delete(answer.pages, 0, 1)
	}
	residentCount := r.countPageSummaries(answer.summaries)
	var pages []*offload.Blob
	for rest := answer.summaries[residentCount:]; len(rest) > 0; {
		count := r.countPageSummaries(rest)
		pages, rest = append(pages, r.member.OffloadPool.OffloadBlob(wire.AppendSenderSummaries(nil, rest[:count]))), rest[count:]
	}
	if len(pages) > 0 || residentCount < cap(answer.summaries)/2 {
		answer.summaries = append([]wire.SenderSummary(nil), answer.summaries[:residentCount]...)
		answer.pages = append(pages, answer.pages...)
	}
}

func (r *Rejoin) removeMergedSummaries(answer *answer) {
	remaining := answer.summaries[:0]
	for _, summary := range answer.summaries {
		if tipCount := len(summary.Tips); !r.ports.MergeSummary(&summary) {
			if len(summary.Tips) < tipCount {
				summary.Tips = slices.Clone(summary.Tips)
			}
			remaining = append(remaining, summary)
		}
	}
	clear(answer.summaries[len(remaining):])
	answer.summaries = remaining
}

// countPageSummaries returns how many of summaries fit one share, and at least 1 if there is one.
func (r *Rejoin) countPageSummaries(summaries []wire.SenderSummary) int {
	remainingBytes := r.member.MaxResidentBytes / int64(len(r.answers))
	for index, summary := range summaries {
		if remainingBytes -= int64(summarySize + tipSize*cap(summary.Tips)); remainingBytes < 0 && index > 0 {
			return index
		}
	}
	return len(summaries)
}
