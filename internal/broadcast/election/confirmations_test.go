package election

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
)

func TestRelayThatConfirmsTooFewSendersFails(t *testing.T) {
	const certificateCount, cycle, faultBound, never = 20, 9 * time.Millisecond, (memberCount - 1) / 3, 0
	for name, test := range map[string]struct {
		// Of all senders, the relay confirms no link of withheldCount. If isInherited, it locks none of theirs either.
		withheldCount       int
		isInherited         bool
		expectedCertificate int
	}{
		"f senders":                   {faultBound, false, never},
		"f+1 senders":                 {faultBound + 1, false, 4},
		"locks of the previous relay": {faultBound + 1, true, 7},
	} {
		t.Run(name, func(t *testing.T) {
			e := startElection(t)
			monitor, failedCertificate := NewConfirmationMonitor(e.Election), never
			monitor.StartTerm(func(sender int) []evidence.Delivery {
				if !test.isInherited {
					return nil
				}
				return chain.WrapLinks([]*evidence.Link{e.BuildOpeningLink(sender, 1, nil)})
			})
			for index := 1; index <= certificateCount && failedCertificate == never; index++ {
				e.runFor(cycle)
				for sender := range memberCount {
					if sender >= test.withheldCount || !test.isInherited {
						monitor.HandleLocked(roletest.Relay, sender, uint64(index+1))
					}
					if sender >= test.withheldCount {
						monitor.HandleConfirmed(sender, uint64(index))
					}
				}
				if monitor.HandleCertificate(roletest.Relay); e.terms.hasAsked() {
					failedCertificate = index
				}
			}
			roletest.RequireEqual(t, "certificate that causes the complaint", failedCertificate, test.expectedCertificate)
		})
	}
}
