// Package searchmodel answers searches in time order by brute force, for comparison with a node's answers.
package searchmodel

import (
	"cmp"
	"slices"
	"strings"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
)

// Matches reports whether record passes the filters of query, including AsOf.
func Matches(query *client.Query, record *evidence.Record) bool {
	hasTopic := query.Topic == "" && len(query.Topics) == 0 && query.TopicPrefix == "" || slices.Contains(query.Topics, record.Topic) ||
		query.Topic != "" && query.Topic == record.Topic || query.TopicPrefix != "" && strings.HasPrefix(record.Topic, query.TopicPrefix)
	return hasTopic && cmp.Or(query.Sender, record.Sender) == record.Sender && cmp.Or(query.ID, record.ID) == record.ID &&
		(query.Key == "" || query.Key == record.GetKey()) && (query.Ref.Sender == "" || slices.Contains(record.Refs, query.Ref)) &&
		(query.FromTime == nil || *query.FromTime <= record.Interval.Latest) &&
		(query.ToTime == nil || record.Interval.Earliest <= *query.ToTime) && (query.AsOf == nil || record.Interval.Latest <= *query.AsOf)
}

// ComputeAnswer returns the whole result of query over records, in time order, and its overlapping keys in the same order.
func ComputeAnswer(query *client.Query, records []evidence.Record) (result []evidence.Record, overlappingKeys []string) {
	for index := range records {
		if Matches(query, &records[index]) {
			result = append(result, records[index])
		}
	}
	slices.SortFunc(result, func(first, second evidence.Record) int {
		return cmp.Or(cmp.Compare(first.Interval.Latest, second.Interval.Latest), cmp.Compare(first.Sender, second.Sender),
			cmp.Compare(first.Sequence, second.Sequence))
	})
	if query.LatestPerKey {
		result, overlappingKeys = selectLatest(result)
	}
	if query.Order == client.OrderTimeDescending {
		slices.Reverse(result)
		slices.Reverse(overlappingKeys)
	}
	return result, overlappingKeys
}

func selectLatest(sorted []evidence.Record) (latest []evidence.Record, overlappingKeys []string) {
	indexes := map[string][]int{}
	for index := range sorted {
		key := sorted[index].GetKey()
		indexes[key] = append(indexes[key], index)
	}
	for index, record := range sorted {
		key := record.GetKey()
		if own := indexes[key]; key != "" && own[len(own)-1] == index {
			if latest = append(latest, record); len(own) > 1 && sorted[own[len(own)-2]].Interval.Overlaps(record.Interval) {
				overlappingKeys = append(overlappingKeys, key)
			}
		}
	}
	return latest, overlappingKeys
}
