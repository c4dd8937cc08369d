package store

import (
	"bytes"
	"io"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/store/framing"
	"github.com/hillcrest-clearing/quorate/internal/store/index"
	"github.com/hillcrest-clearing/quorate/internal/store/wal"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The fuzz targets bypass the checksums, which would otherwise reject nearly every input.

func FuzzParseWrites(f *testing.F) {
	load := newWorkload(20)
	for range 4 {
		f.Add(wal.EncodeWrites(load.generateCommit(true)...))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		writes, err := wal.NewDecoder(testGroup.Roster).ParseWrites(data)
		if err != nil {
			return
		}
		again, err := wal.NewDecoder(testGroup.Roster).ParseWrites(wal.EncodeWrites(writes...))
		requireNoError(t, err)
		for index, write := range writes {
			if !bytes.Equal(wal.EncodeWrites(write), wal.EncodeWrites(again[index])) {
				t.Fatalf("write %d changes in a round trip", index)
			}
		}
	})
}

func FuzzScanLogFrames(f *testing.F) {
	fs := vfs.NewMem()
	requireNoError(f, openTestStore(f, fs).directory.overwriteFile(snapshotPrefix, 0, func(file io.WriterAt) error {
		_, err := wal.WriteSnapshot(file, 1, &wal.Rotation{Locks: newWorkload(21).generateCommit(false)[0].Locks})
		return err
	}))
	f.Add(readTestFile(f, fs, formatFileName(snapshotPrefix, 0)))
	f.Fuzz(func(t *testing.T, data []byte) {
		requireNoError(t, wal.ScanFrames(1, bytes.NewReader(data),
			int64(len(data)), func(wal.Frame) error { return nil }))
	})
}

func FuzzRestoreDelivery(f *testing.F) {
	store, load := openTestStore(f, vfs.NewMem()), newWorkload(22)
	load.commitRandom(f, store, 3)
	const offset = 1 << 20
	for ordinal, delivery := range load.model.deliveries {
		row, err := store.archive.readRow(uint64(ordinal))
		requireNoError(f, err)
		record, err := store.archive.readLinkRecord(store.archive.records, row)
		requireNoError(f, err)
		f.Add(appendLinkRecord(nil, recordLink, record, offset), appendCertificateRecord(nil, testGroup.Confirm(load.now, delivery.Ready)))
	}
	f.Fuzz(func(_ *testing.T, linkBody, sharedBody []byte) {
		if record, err := parseLinkRecord(testGroup.Roster, linkBody, offset); err == nil {
			_, _ = restoreDelivery(testGroup.Roster, record, func(reference) (sharedRecord, error) {
				return parseSharedRecord(testGroup.Roster, sharedBody)
			})
		}
	})
}

func FuzzParseRow(f *testing.F) {
	archive := openTestStore(f, vfs.NewMem()).archive
	f.Add(appendRow(nil, new(newLostRow(0, 1, 2))))
	f.Fuzz(func(t *testing.T, body []byte) {
		frame := append(framing.BeginFrame(nil), body...)
		archive.seed.DeriveSeed(rowsDomain).SealFrame(frame, 0)
		if row, err := archive.parseRow(frame, 0); err == nil && !bytes.Equal(appendRow(nil, &row), body) {
			t.Fatalf("row %+v changes in a round trip", row)
		}
	})
}

func FuzzParseManifest(f *testing.F) {
	store := openTestStore(f, vfs.NewMem())
	seed := newManifest(testGroup.GetMemberCount())
	seed.runs = []index.RunInfo{{Number: 1, Size: 2}}
	f.Add(store.encodeManifest(&seed))
	f.Fuzz(func(t *testing.T, body []byte) {
		if m, err := store.parseManifest(body); err == nil && !bytes.Equal(store.encodeManifest(&m), body) {
			t.Fatalf("manifest %+v changes in a round trip", m)
		}
	})
}

func FuzzCursor(f *testing.F) {
	store := openTestStore(f, vfs.NewMem())
	newWorkload(23).commitRandom(f, store, 3)
	for _, text := range []string{
		"x", Cursor{partialCount: 1}.String(), Cursor{linkCount: 1 << 63}.String(), Cursor{after: ".0-1.9-1"}.String(),
	} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := store.NewStream(StreamOptions{Cursor: text}); err == nil && text != "" {
			t.Fatalf("cursor %q is accepted, but the store never issued it", text)
		}
	})
}
