package history

import "sort"

// ListFirstCopies returns, by sender and in ascending order of sequence, the first delivery of each record at member.
func (h *History) ListFirstCopies(member int) []Deliveries {
	firstCopies := make([]Deliveries, h.Setup.MemberCount)
	for _, stream := range h.Streams {
		if stream.Member != member {
			continue
		}
		for _, delivery := range stream.Deliveries {
			if copies := firstCopies[delivery.Sender]; len(copies) == 0 || copies[len(copies)-1].Sequence < delivery.Sequence {
				firstCopies[delivery.Sender] = append(copies, delivery)
			}
		}
	}
	return firstCopies
}

// FindSuccessor returns the first delivery above sequence, or nil. d is in ascending order of sequence.
func (d Deliveries) FindSuccessor(sequence uint64) *Delivery {
	if index := sort.Search(len(d), func(index int) bool { return d[index].Sequence > sequence }); index < len(d) {
		return &d[index]
	}
	return nil
}
