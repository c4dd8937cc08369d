package observer

import (
	"regexp"
	"strings"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
)

var (
	// accusationPattern matches the log messages and the problem codes that blame a member for what it sent.
	accusationPattern = regexp.MustCompile(`invalid|conflicting|equivocat|misbehav|forged`)
	// logLinePattern captures the message of a warning or an error, and the member that it is about.
	logLinePattern = regexp.MustCompile(`level=(?:WARN|ERROR) msg="([^"]*)".*? (?:member|peer|voter|relay)=(\S+)`)
)

// RecordLog records the accusations in the node's log.
func (o *Observer) RecordLog(log string) {
	isRecorded := map[[2]string]bool{}
	for line := range strings.Lines(log) {
		if match := logLinePattern.FindStringSubmatch(line); match != nil && !isRecorded[[2]string(match[1:])] {
			isRecorded[[2]string(match[1:])] = true
			o.recordAccusation(match[2], match[1])
		}
	}
}

// recordAccusation does nothing unless text is an accusation and name is that of a member.
func (o *Observer) recordAccusation(name, text string) {
	if accused, isMember := o.Roster.FindMember(name); isMember && accusationPattern.MatchString(text) {
		accusation := history.Accusation{Member: o.member, Accused: accused, At: o.Clock.GetNow().End, Text: text}
		o.Recorder.Record(func(h *history.History) { h.Accusations = append(h.Accusations, accusation) })
	}
}
