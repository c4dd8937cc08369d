package byzantine

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/wait"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// abandonLocks has every honest member lock a full window of links, each with a distinct certificate of the
// greatest size, and asks for no confirmation. The group finishes them, so it does that again and again.
func abandonLocks(m *member) {
	const interval, bulletinOverhead, repayTimePerByte = 4 * time.Second, 256, time.Microsecond
	body := make([]byte, m.roster.Limits.WindowBytes/chain.MaxBatchCount-bulletinOverhead)
	// A window for every honest member takes far longer than a stamp, and adjustLead would need five attempts to find that out.
	m.roundLead.Store(int64(voteTimeout))
	takeOverChain(m, interval, func(c *ownChain, head evidence.Head) {
		var batches []evidence.Entry
		for offset := range uint64(chain.MaxBatchCount) {
			batches = append(batches, c.getBatch(head, 1+offset, body))
		}
		round := m.pickRound()
		items := wire.Items{Proposed: m.buildChain(head, round, batches...)}
		for items.CountItems() < wire.MaxBlockItemCount {
			items.Repetitions = append(items.Repetitions, wire.Repetition{Sender: m.self, Ready: drawDigest()})
		}
		echo := m.sendBlock(m.honest, m.buildBlock(round, items))()
		if echo == nil || len(items.Proposed) == 0 {
			return
		}
		m.adjustLead(items.Proposed[0], echo)
		var locks []evidence.Delivery
		for index, link := range items.Proposed {
			if !m.isEchoed(link, echo) {
				break
			}
			votes := replaceVote(echo.Votes, m.signVote(echo.BlockDigest, evidence.Time(index)))
			locks = append(locks, evidence.Delivery{Link: link, Certificate: m.roster.NewCertificate(echo.BlockHeader, votes)})
		}
		// The members drop the push until this member has repaid its block, which takes longer the more members are in debt.
		repayTime := time.Duration(m.roster.Limits.WindowBytes) * repayTimePerByte
		for delay := repayTime; locks != nil && m.getHead(m.self) == head && wait.ForDuration(m.ctx, delay); delay += repayTime {
			m.pushChain(locks, m.honest...)
			wait.ForDuration(m.ctx, time.Second)
		}
		if locks != nil && m.getHead(m.self) != head { // Only members that have locked the links finish them.
			m.actionCount.Add(1)
		}
	})
}
