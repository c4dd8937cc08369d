package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

const (
	referenceMemberCount = 61
	// 250 blocks a second of 12 bulletins are 3,000 bulletins a second.
	referenceBlockInterval = 4 * time.Millisecond
	referenceBlockSize     = 12
)

// referenceLoad generates the commits of a node under the reference load, with random bytes
// as signatures. Each block has new links and the confirmations of the previous block's.
type referenceLoad struct {
	roster *evidence.Roster
	source *rand.ChaCha8
	random *rand.Rand
	now    evidence.Time
	// heads includes the locked links.
	heads []evidence.Head
	// locked are the links of the previous block.
	locked []*evidence.Link
	// contentSize is the total size of bodies, ids and topics.
	contentSize int64
}

func newReferenceLoad() *referenceLoad {
	source := rand.NewChaCha8([32]byte{})
	return &referenceLoad{
		roster: testroster.NewGroup(referenceMemberCount).Roster, source: source, random: rand.New(source), now: startTime,
		heads: make([]evidence.Head, referenceMemberCount),
	}
}

func (l *referenceLoad) signEntry(entry evidence.Entry) {
	_, _ = l.source.Read(entry.GetHeader().Signature[:])
	entry.GetHeader().Digest = l.roster.ComputeEntryDigest(entry)
}

func formatReferenceID(sender int, sequence uint64) string {
	return fmt.Sprintf("id-%d-%d", sender, sequence)
}

// generateBatches draws senders from a Zipf distribution. One bulletin in 100,000 has the topic "rare".
func (l *referenceLoad) generateBatches() (batches []evidence.Entry) {
	var counts [referenceMemberCount]int
	for range referenceBlockSize {
		counts[int(math.Pow(referenceMemberCount+1, l.random.Float64()))-1]++
	}
	for sender, count := range counts {
		if count == 0 {
			continue
		}
		batch := &evidence.Batch{
			Header: evidence.Header{Sender: sender, Incarnation: 1}, Opening: l.heads[sender].Opening,
			FirstSequence: l.heads[sender].LastSequence + 1,
		}
		for index := range uint64(count) {
			content := evidence.Content{
				ID: formatReferenceID(sender, batch.FirstSequence+index), Topic: fmt.Sprint("topic-", l.random.IntN(8)),
			}
			if l.random.IntN(100_000) == 0 {
				content.Topic = "rare"
			}
			if content.Body = make([]byte, 25+l.random.IntN(476)); l.random.IntN(100) == 0 {
				content.Body = make([]byte, l.random.IntN(64<<10))
			}
			_, _ = l.source.Read(content.Body)
			l.contentSize += int64(len(content.ID) + len(content.Topic) + len(content.Body))
			batch.Payload = evidence.AppendBulletin(batch.Payload, &evidence.Bulletin{Content: content, Accepted: l.now})
		}
		batch.PayloadSummary, _ = evidence.SummarizePayload(batch.Payload)
		l.signEntry(batch)
		batches = append(batches, batch)
	}
	return batches
}

func (l *referenceLoad) certifyBlock(digests []evidence.Digest) *evidence.Certificate {
	voters := l.random.Perm(referenceMemberCount)[:l.roster.GetQuorumSize()]
	slices.Sort(voters)
	votes := make([]evidence.Vote, len(voters))
	for index, voter := range voters {
		earliest := l.now + evidence.Time(l.random.IntN(3_000_000))
		votes[index] = evidence.Vote{Voter: voter, Interval: evidence.Interval{
			Earliest: earliest, Latest: earliest + evidence.Time(l.random.IntN(4_000_000)),
		}}
		_, _ = l.source.Read(votes[index].Signature[:])
	}
	return l.roster.NewCertificate(evidence.BlockHeader{Expiry: l.now.Add(l.roster.ComputeVotingTime()), Entries: digests}, votes)
}

// generateWrite returns what the certificate of the next block causes: the locks of its links, and the deliveries of the previous block's.
func (l *referenceLoad) generateWrite() (write Write) {
	l.now = l.now.Add(referenceBlockInterval)
	var subjects []evidence.Entry
	if l.locked == nil {
		for sender := range referenceMemberCount {
			subjects = append(subjects, &evidence.Opening{Header: evidence.Header{Sender: sender, Incarnation: 1}})
			l.signEntry(subjects[sender])
		}
	} else {
		subjects = l.generateBatches()
	}
	var digests []evidence.Digest
	confirmed := l.locked
	l.locked = nil
	for _, subject := range subjects {
		link, _ := l.roster.BuildLink(l.heads[subject.GetHeader().Sender], subject, l.now)
		l.locked, digests, l.heads[link.Ready.Sender] = append(l.locked, link), append(digests, link.Ready.Digest), link.GetHead()
	}
	for _, link := range confirmed {
		digests = append(digests, l.roster.ComputeConfirmationDigest(link.Ready.Digest))
	}
	certificate := l.certifyBlock(append(digests, l.roster.ComputeRoundsDigest(nil)))
	for _, link := range l.locked {
		write.Certified = append(write.Certified, evidence.Delivery{Link: link, Certificate: certificate})
	}
	for _, link := range confirmed {
		write.Deliveries = append(write.Deliveries, evidence.Delivery{Link: link, Certificate: certificate})
	}
	return write
}
