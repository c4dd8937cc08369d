package api

import (
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// Every read outlasts a WriteTimeout of 1 ns.
func TestReadThatOutlastsTheWriteTimeoutIsAnswered(t *testing.T) {
	f := newFixture(t)
	f.deliverTexts(1, "", "XYZ halted")
	f.server = requireValue(NewServer(f.config))(t)
	server := &http.Server{
		Handler: f.server.newRouter(), ConnContext: attachConnection, ReadHeaderTimeout: waitTimeout, WriteTimeout: time.Nanosecond,
	}
	defer server.Close()
	go func() { _ = server.Serve(f.server.listener) }()
	page := decodeResponse[client.Page](f.sendRequest("GET /v1/bulletins", "").requireStatus(200))
	expectEqual(t, "record count", len(page.Records), 1)
	f.sendRequest("GET /v1/bulletins/node-1/1/proof", "").requireStatus(200)
	f.sendRequest("GET /v1/bulletins/node-1/2", "").expectProblem(client.CodeNotDelivered, "sequence 2")
}

// slowFS delays each of the next slowReadCount reads of a record.
type slowFS struct {
	disk.FS
	slowReadCount *atomic.Int64
}

func (s slowFS) OpenReadWrite(path string) (disk.File, error) {
	file, err := s.FS.OpenReadWrite(path)
	if err != nil || !strings.HasPrefix(filepath.Base(path), "archive") {
		return file, err
	}
	return slowFile{file, s.slowReadCount}, nil
}

type slowFile struct {
	disk.File
	slowReadCount *atomic.Int64
}

func (s slowFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if s.slowReadCount.Add(-1) >= 0 {
		time.Sleep(3 * time.Second)
	}
	return s.File.ReadAt(buffer, offset)
}

// The records that the position names take 12 s to read, and the client waits 10 s for a response.
func TestStreamResumesFromAPositionOnASlowDisk(t *testing.T) {
	t.Parallel()
	for name, connect := range map[string]func(*fixture) *client.Client{
		"direct": func(f *fixture) *client.Client { return f.client },
		"nginx": func(f *fixture) *client.Client {
			return f.connectThroughNginx(client.NewTransport(), func(address string) string { return address })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, position, slowReadCount := startSlowDiskFixture(t)
			subscription := requireValue(connect(f).Subscribe(t.Context(), client.SubscribeOptions{Position: position}))(t)
			defer subscription.Close()
			expectEqual(t, "body", requireValue(readNextBody(subscription))(t), "next")
			expectEqual(t, "all slow reads precede the record", slowReadCount.Load() <= 0, true)
		})
	}
}

func TestMismatchThatASlowDiskShowsLateIsReported(t *testing.T) {
	t.Parallel()
	f, position, _ := startSlowDiskFixture(t)
	checksum := position.Checksums["node-3"]
	checksum.Checksum++
	position.Checksums["node-3"] = checksum
	subscription := requireValue(f.client.Subscribe(t.Context(), client.SubscribeOptions{Position: position}))(t)
	defer subscription.Close()
	body, err := readNextBody(subscription)
	if !client.HasCode(err, client.CodePositionInvalid) {
		t.Errorf("body is %q and error is %v, expected %s", body, err, client.CodePositionInvalid)
	}
}

func TestSlowDiskOmitsNoRequestedChecksum(t *testing.T) {
	t.Parallel()
	f, position, _ := startSlowDiskFixture(t)
	request := f.newRequest("GET /v1/stream?after="+position.After.String(), nil)
	request.Header[client.ChecksumsHeader] = []string{""}
	response, err := http.DefaultClient.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	checksums := requireValue(client.ParseSequences(response.Header.Get(client.ChecksumsHeader)))(t)
	expectEqual(t, "the number of checksums", len(checksums), memberCount)
}

// startSlowDiskFixture returns a position after one record of each sender, and the number of slow reads that remain.
func startSlowDiskFixture(t *testing.T) (*fixture, client.Position, *atomic.Int64) {
	t.Helper()
	f := newFixture(t)
	for sender := range memberCount {
		f.deliverTexts(sender, "", "consumed")
	}
	requireNoError(t, f.store.Close())
	fileSystem := slowFS{FS: disk.OS, slowReadCount: new(atomic.Int64)}
	f.history = requireValue(history.Open(store.Options{Directory: f.directory, FS: fileSystem}, "node-0", f.group.NewRosterFile()))(t)
	f.store = f.history.GetLastPart().Store
	t.Cleanup(func() { f.store.Close() })
	requireValue(f.store.Recover())(t)
	subscription := requireValue(f.startServer().client.Subscribe(t.Context(), client.SubscribeOptions{}))(t)
	defer subscription.Close()
	for range memberCount {
		requireValue(readNextBody(subscription))(t)
	}
	position := subscription.GetPosition()
	position.Cursor = ""
	f.deliverTexts(1, "", "next")
	requireValue(readNextBody(subscription))(t) // The server's stream can outlive Close, and must not take a slow read.

	fileSystem.slowReadCount.Store(memberCount)
	return f, position, fileSystem.slowReadCount
}

// The failed read outlasts progressInterval.
func TestStreamIsNotLiveAfterASlowReadHasFailed(t *testing.T) {
	t.Parallel()
	f, _, slowReadCount := startSlowDiskFixture(t)
	for _, path := range requireValue(filepath.Glob(filepath.Join(f.directory, "archive-*")))(t) {
		requireNoError(t, os.WriteFile(path, make([]byte, requireValue(os.Stat(path))(t).Size()), 0o600))
	}
	slowReadCount.Store(math.MaxInt64)
	defer slowReadCount.Store(0)
	stream := f.openStream("sender=node-0")
	stream.readProgress() // It precedes the first read.
	expectEqual(t, "live", stream.readProgress().Live, false)
}

// A client with several nodes leaves after two progress lines that are not live, and returns without a cursor.
// Those lines allow two of the four comparisons. Every read stays slow.
func TestComparisonsOnASlowDiskOutlastAFailover(t *testing.T) {
	t.Parallel()
	f, position, slowReadCount := startSlowDiskFixture(t)
	slowReadCount.Store(math.MaxInt64)
	defer slowReadCount.Store(0)
	isLiveWithinTwoLines := func() bool {
		subscription := requireValue(f.client.Subscribe(t.Context(), client.SubscribeOptions{Position: position}))(t)
		defer subscription.Close()
		first := requireValue(subscription.ReadEvent())(t)
		return first.Live || requireValue(subscription.ReadEvent())(t).Live
	}
	for range memberCount + 1 {
		if isLiveWithinTwoLines() {
			return
		}
	}
	t.Errorf("none of %d connections was live, expected each to continue the comparisons of the last", memberCount+1)
}
