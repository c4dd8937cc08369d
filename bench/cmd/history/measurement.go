package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/ntpserver"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/datadir"
)

const (
	shortReadCount = 9
	restartCount   = 3
	// rangeBlockCount blocks last one second.
	rangeBlockCount = int(time.Second / blockInterval)
)

// measurement fills one column of the table. It reads from node 0.
type measurement struct {
	data      dataset
	selection string
	results   *table
	nodes     [nodeCount]*node
}

func (m *measurement) measureCluster(ctx context.Context, executable, directory string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	source, err := ntpserver.Listen("127.0.0.1:0", ntpserver.NewSteadyClock(time.Now()))
	if err != nil {
		return err
	}
	go func() { _ = source.Run(ctx) }() // without it, the nodes report that they have no time
	for index := range m.nodes {
		if m.nodes[index], err = loadNode(executable, localcluster.GetConfigPath(directory, index), source.GetURL()); err != nil {
			return err
		}
		defer m.nodes[index].killProcess()
	}
	for _, filled := range m.nodes[:filledNodeCount] {
		if err := filled.startProcess(); err != nil {
			return err
		}
	}
	if err := m.nodes[0].waitForPath(ctx, "/readyz"); err != nil {
		return err
	}
	m.results.addCell("data directory", fmt.Sprintf("%d MiB", datadir.MeasureSize(m.nodes[0].settings.DataDirectory)>>20))
	for _, measure := range []func(context.Context) error{
		m.measureRestarts, m.measureLatest, m.measureReads, m.measureCatchUp, m.measureAdoption,
	} {
		if err := measure(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (m *measurement) isSelected(name string) bool { return strings.Contains(name, m.selection) }

func (m *measurement) addPeakRSS(name string, measured *node) error {
	cell, err := measured.formatPeakRSS()
	m.results.addCell(name, cell)
	return err
}

// measureStart starts measured, and returns the times until it serves the last record and until it is ready.
func (m *measurement) measureStart(ctx context.Context, measured *node) (untilRead, untilReady time.Duration, err error) {
	measured.evictPageCache()
	start := time.Now()
	if err := measured.startProcess(); err != nil {
		return 0, 0, err
	}
	last := m.data.buildGet(m.data.getBulletinCount() - 1)
	if err := measured.waitForPath(ctx, last.path); err != nil {
		return 0, 0, err
	}
	untilRead = time.Since(start)
	if err := measured.waitForPath(ctx, "/readyz"); err != nil {
		return 0, 0, err
	}
	return untilRead, time.Since(start), measured.readPath(ctx, last.path, last.checkHTTP)
}

func (m *measurement) measureRestarts(ctx context.Context) error {
	if !m.isSelected("restart") {
		return nil
	}
	var untilRead, untilReady [restartCount]time.Duration
	for index := range restartCount {
		m.nodes[0].killProcess()
		var err error
		if untilRead[index], untilReady[index], err = m.measureStart(ctx, m.nodes[0]); err != nil {
			return err
		}
	}
	m.results.addCell("restart, until it serves reads", formatDurations(untilRead[:]...))
	m.results.addCell("restart, until it is ready", formatDurations(untilReady[:]...))
	return m.addPeakRSS("restart, peak RSS", m.nodes[0])
}

func (m *measurement) measureCatchUp(ctx context.Context) error {
	if !m.isSelected("catch-up") {
		return nil
	}
	empty := m.nodes[filledNodeCount]
	if err := os.RemoveAll(empty.settings.DataDirectory); err != nil {
		return err
	}
	_, untilReady, err := m.measureStart(ctx, empty)
	if err != nil {
		return err
	}
	m.results.addCell("catch-up from empty, until it is ready", formatDurations(untilReady))
	return m.addPeakRSS("catch-up from empty, peak RSS", empty)
}

// readKind builds the read for a random position in the history.
type readKind struct {
	name      string
	count     int
	buildRead func(index int) read
}

func (m *measurement) listReadKinds() []readKind {
	d, roster, quietSender := m.data, m.nodes[0].settings.Roster, localcluster.FormatMemberName(nodeCount-1)
	addRange := func(f filter, index int) filter {
		f.firstBlock, f.endBlock = index/blockSize, index/blockSize+rangeBlockCount
		return f
	}
	newQueryKind := func(name string, buildFilter func(index int) filter) readKind {
		return readKind{"query " + name, shortReadCount, func(index int) read { return d.buildQuery(buildFilter(index)) }}
	}
	return []readKind{
		{"get", shortReadCount, d.buildGet},
		{"proof", shortReadCount, func(index int) read { return d.buildProof(index, roster) }},
		newQueryKind("id", func(index int) filter { return filter{id: formatID(index)} }),
		newQueryKind("id, no match", func(index int) filter { return filter{id: formatID(d.getBulletinCount() + index)} }),
		newQueryKind("sender", func(int) filter { return filter{sender: quietSender} }),
		newQueryKind("common topic", func(int) filter { return filter{topic: topicCommon} }),
		newQueryKind("rare topic", func(int) filter { return filter{topic: topicRare} }),
		newQueryKind("key", func(index int) filter { return filter{key: formatKey(d.getKey(index))} }),
		newQueryKind("time", func(index int) filter { return addRange(filter{}, index) }),
		newQueryKind("time, no match", func(index int) filter { return addRange(filter{}, d.getBulletinCount()+index) }),
		newQueryKind("sender and time", func(index int) filter { return addRange(filter{sender: quietSender}, index) }),
		newQueryKind("topic and time", func(index int) filter { return addRange(filter{topic: topicCommon}, index) }),
		newQueryKind("sender and topic, no match", func(int) filter { return filter{sender: quietSender, topic: topicBusy} }),
		{"stream 12 after given sequences", shortReadCount, func(index int) read { return d.buildStream(index/blockSize, blockSize) }},
		{"export and verify one second", shortReadCount, func(index int) read { return d.buildExport(addRange(filter{}, index), roster) }},
		{"stream all", 1, func(int) read { return d.buildStream(0, d.getBulletinCount()) }},
		{"export and verify all", 1, func(int) read { return d.buildExport(filter{}, roster) }},
	}
}

func (m *measurement) measureReads(ctx context.Context) error {
	reader := m.nodes[0]
	for _, kind := range m.listReadKinds() {
		if !m.isSelected(kind.name) {
			continue
		}
		random := rand.New(rand.NewPCG(1, 1))
		var httpTimes, commandTimes []time.Duration
		for range kind.count {
			request := kind.buildRead(random.IntN(m.data.getBulletinCount()))
			timeRead := func(times *[]time.Duration, send func() error) error {
				reader.evictPageCache()
				start := time.Now()
				err := send()
				*times = append(*times, time.Since(start))
				return err
			}
			if err := timeRead(&httpTimes, func() error { return reader.readPath(ctx, request.path, request.checkHTTP) }); err != nil {
				return fmt.Errorf("%s: %w", kind.name, err)
			}
			if err := timeRead(&commandTimes, func() error {
				return reader.runCommand(ctx, request.arguments, request.checkOutput)
			}); err != nil {
				return fmt.Errorf("%s: %w", kind.name, err)
			}
		}
		m.results.addCell(kind.name+": HTTP", formatDurations(httpTimes...))
		m.results.addCell(kind.name+": CLI", formatDurations(commandTimes...))
	}
	return m.addPeakRSS("peak RSS after the reads", reader)
}
