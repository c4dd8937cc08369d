package main

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/url"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/localcluster"
)

const (
	pageSize = 100
	// A stream's checker compares the id of every line, and decodes one line in decodeInterval.
	// Decoding all of them would measure the checker.
	decodeInterval = 101
)

// read is one request in its two forms, each with the checker of its output.
type read struct {
	path                   string
	arguments              []string
	checkHTTP, checkOutput func(io.Reader) error
}

// filter selects bulletins. Its zero value selects all.
type filter struct {
	sender, id, topic, key string
	// The time range covers the blocks from firstBlock up to endBlock. It is absent if endBlock is 0.
	firstBlock, endBlock int
}

// formatRequest returns the query string and the flags.
func (f filter) formatRequest() (query string, flags []string) {
	values := url.Values{}
	addParameter := func(name, value string) {
		if value != "" {
			values.Set(name, value)
			flags = append(flags, "--"+strings.ReplaceAll(name, "_", "-"), value)
		}
	}
	addParameter("sender", f.sender)
	addParameter("id", f.id)
	addParameter("topic", f.topic)
	addParameter("key", f.key)
	if f.endBlock > 0 {
		addParameter("from_time", getBlockTime(f.firstBlock).Add(stampWidth).String())
		addParameter("to_time", getBlockTime(f.endBlock-1).String())
	}
	return values.Encode(), flags
}

// findMatches returns the indexes of the first page of f's bulletins.
func (d dataset) findMatches(f filter) (indexes []int) {
	first, end := f.firstBlock*blockSize, d.getBulletinCount()
	if f.endBlock > 0 {
		end = min(end, f.endBlock*blockSize)
	}
	if index, err := strconv.Atoi(strings.TrimPrefix(f.id, idPrefix)); err == nil {
		first, end = max(first, index), min(end, index+1)
	}
	var matchesSender [nodeCount]bool
	for sender := range matchesSender {
		matchesSender[sender] = f.sender == "" || f.sender == localcluster.FormatMemberName(sender)
	}
	for index := first; index < end && len(indexes) < pageSize; index++ {
		if sender, _ := locateBulletin(index); matchesSender[sender] && (f.topic == "" || f.topic == d.getTopic(index)) &&
			(f.key == "" || f.key == formatKey(d.getKey(index))) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (d dataset) checkRecords(records []evidence.Record, indexes []int) error {
	if len(records) != len(indexes) {
		return fmt.Errorf("the answer has %d records, expected %d", len(records), len(indexes))
	}
	for position, index := range indexes {
		if err := d.checkRecord(&records[position], index); err != nil {
			return err
		}
	}
	return nil
}

// newListChecker accepts exactly the records at indexes, one JSON value each.
func (d dataset) newListChecker(indexes ...int) func(io.Reader) error {
	return func(output io.Reader) error {
		var records []evidence.Record
		for decoder := jsontext.NewDecoder(output); decoder.PeekKind() != 0; {
			records = append(records, evidence.Record{})
			if err := json.UnmarshalDecode(decoder, &records[len(records)-1]); err != nil {
				return err
			}
		}
		return d.checkRecords(records, indexes)
	}
}

func (d dataset) buildGet(index int) read {
	sender, sequence := locateBulletin(index)
	name, check := localcluster.FormatMemberName(sender), d.newListChecker(index)
	return read{fmt.Sprintf("/v1/bulletins/%s/%d", name, sequence), []string{"get", "--json", name, fmt.Sprint(sequence)}, check, check}
}

func (d dataset) buildProof(index int, roster *evidence.Roster) read {
	check := func(output io.Reader) error {
		document, err := io.ReadAll(output)
		if err != nil {
			return err
		}
		proof, err := roster.VerifyProof(document)
		if err != nil {
			return err
		}
		return d.checkRecord(&proof.Record, index)
	}
	get := d.buildGet(index)
	return read{get.path + "/proof", append([]string{"get", "--proof"}, get.arguments[2:]...), check, check}
}

// buildQuery asks for the first page of f. It allows a stale answer, since the wait for peers would hide the time of the index.
func (d dataset) buildQuery(f filter) read {
	indexes := d.findMatches(f)
	query, flags := f.formatRequest()
	checkPage := func(output io.Reader) error {
		var page client.Page
		if err := json.UnmarshalRead(output, &page); err != nil {
			return err
		}
		return d.checkRecords(page.Records, indexes)
	}
	return read{
		fmt.Sprintf("/v1/bulletins?allow_stale=true&limit=%d&%s", pageSize, query),
		append([]string{"query", "--json", "--allow-stale", "--limit", strconv.Itoa(pageSize)}, flags...),
		checkPage, d.newListChecker(indexes...),
	}
}

// buildStream reads count bulletins from the start of firstBlock, which it names by sequences, as a client does at a new node.
func (d dataset) buildStream(firstBlock, count int) read {
	name, value := "from", "start"
	if firstBlock > 0 {
		sequences := client.Sequences{}
		for sender := range nodeCount {
			sequences[localcluster.FormatMemberName(sender)] = uint64(firstBlock * getBatchSize(sender))
		}
		name, value = "after", sequences.String()
	}
	check := func(output io.Reader) error { return d.checkStream(output, firstBlock*blockSize, count) }
	arguments := []string{"subscribe", "--json", "--" + name, value, "--count", strconv.Itoa(count)}
	return read{"/v1/stream?" + url.Values{name: {value}}.Encode(), arguments, check, check}
}

func (d dataset) checkStream(output io.Reader, first, count int) error {
	const maxLineSize = 1 << 20
	lines := bufio.NewScanner(output)
	lines.Buffer(make([]byte, maxLineSize), maxLineSize)
	for index := first; index < first+count; {
		if !lines.Scan() {
			//nolint:errorlint // It is nil at the end of the input.
			return fmt.Errorf("the stream ended after %d records, expected %d: %v", index-first, count, lines.Err())
		}
		line := lines.Bytes()
		if bytes.HasPrefix(line, []byte(`{"progress"`)) {
			continue
		}
		if index%decodeInterval == 0 || !bytes.Contains(line, []byte(`"id":"`+formatID(index)+`"`)) {
			if err := d.newListChecker(index)(bytes.NewReader(line)); err != nil {
				return err
			}
		}
		index++
	}
	return nil
}

// buildExport verifies the export of f's time range, or of everything, while it arrives.
func (d dataset) buildExport(f filter, roster *evidence.Roster) read {
	expectedCount := d.getBulletinCount()
	if f.endBlock > 0 {
		expectedCount = (min(f.endBlock, d.blockCount) - f.firstBlock) * blockSize
	}
	check := func(output io.Reader) error { return checkExport(output, roster, expectedCount) }
	query, flags := f.formatRequest()
	return read{"/v1/export?" + query, append([]string{"export", "--output", "-"}, flags...), check, check}
}

func checkExport(output io.Reader, roster *evidence.Roster, expectedCount int) error {
	manifest, err := roster.VerifyExport(output, func(*evidence.ExportedBulletin) error { return nil })
	if err == nil && manifest.CountBulletins() != uint64(expectedCount) {
		return fmt.Errorf("the export has %d bulletins, expected %d", manifest.CountBulletins(), expectedCount)
	}
	return err
}
