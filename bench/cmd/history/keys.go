package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
)

const keyCount = 10_000

var pageTokenPattern = regexp.MustCompile(`^"next_page_token":"([^"]*)"`)

// getKey draws from the keys that are still in use. Nine in ten retire at an even rate, so their last bulletins are all over the history.
func (d dataset) getKey(index int) int {
	const multiplier = 0x9e3779b97f4a7c15
	activeCount := keyCount - index*(keyCount*9/10)/d.getBulletinCount()
	return int(uint64(index) * multiplier >> 32 % uint64(activeCount))
}

func formatKey(key int) string { return "key-" + strconv.Itoa(key) }

// findLatest returns the indexes of the last bulletin of each key before endBlock, in time order. key is negative for all keys.
func (d dataset) findLatest(key, endBlock int) []int {
	latest := map[int]int{}
	for index := range endBlock * blockSize {
		if found := d.getKey(index); key < 0 || key == found {
			latest[found] = index
		}
	}
	return slices.Sorted(maps.Values(latest))
}

// measureLatest times all pages of searches for the latest bulletin of one key or of all, and checks them afterward.
func (m *measurement) measureLatest(ctx context.Context) error {
	for _, kind := range []struct {
		name              string
		hasKey, isEarlier bool
	}{
		{"latest of one key", true, false}, {"latest of one key, as of a time", true, true},
		{"latest of all keys", false, false}, {"latest of all keys, as of a time", false, true},
	} {
		if !m.isSelected(kind.name) {
			continue
		}
		var durations []time.Duration
		for round := range shortReadCount {
			key, endBlock := -1, m.data.blockCount
			values := url.Values{"latest_per_key": {"true"}, "allow_stale": {"true"}, "limit": {strconv.Itoa(client.MaxPageSize)}}
			if kind.hasKey {
				key = round * keyCount / shortReadCount
				values.Set("key", formatKey(key))
			}
			if kind.isEarlier {
				endBlock = (round + 1) * m.data.blockCount / (shortReadCount + 1)
				values.Set("as_of", getBlockTime(endBlock-1).Add(stampWidth).String())
			}
			m.nodes[0].evictPageCache()
			start := time.Now()
			pages, err := m.nodes[0].readPages(ctx, values)
			if durations = append(durations, time.Since(start)); err == nil {
				err = m.data.checkPages(pages, m.data.findLatest(key, endBlock))
			}
			if err != nil {
				return fmt.Errorf("%s: %w", kind.name, err)
			}
		}
		m.results.addCell(kind.name+": HTTP", formatDurations(durations...))
	}
	return nil
}

// readPages returns the bodies of all pages of a search.
func (n *node) readPages(ctx context.Context, values url.Values) (pages [][]byte, err error) {
	for {
		var body []byte
		if err := n.readPath(ctx, "/v1/bulletins?"+values.Encode(), func(output io.Reader) (err error) {
			body, err = io.ReadAll(output)
			return err
		}); err != nil {
			return nil, err
		}
		pages = append(pages, body)
		match := pageTokenPattern.FindSubmatch(body[max(0, bytes.LastIndex(body, []byte(`"next_page_token"`))):])
		if match == nil || len(match[1]) == 0 {
			return pages, nil
		}
		values.Set("page_token", string(match[1]))
	}
}

func (d dataset) checkPages(bodies [][]byte, indexes []int) error {
	var records []evidence.Record
	for _, body := range bodies {
		var page client.Page
		if err := json.Unmarshal(body, &page); err != nil {
			return err
		}
		records = append(records, page.Records...)
	}
	return d.checkRecords(records, indexes)
}
