package store

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/store/framing"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// A recovery declares only the damage that its members know of, and a restore restarts them all. So a store saves the ordinals
// at which reads have failed. They prove nothing: it reads those links again.

// maxSuspectCount bounds the saved ordinals. The latest ones stay.
const maxSuspectCount = 1024

// suspectLinks is the content of the file with suspectsPrefix: one frame with: count u32 | ordinals u64.
type suspectLinks struct {
	mutex    sync.Mutex
	isLoaded bool
	ordinals []uint64
}

// loadSuspects takes an unreadable file as an empty one. The caller holds suspects.mutex.
func (s *Store) loadSuspects() []uint64 {
	if !s.suspects.isLoaded {
		s.suspects.isLoaded = true
		_ = s.directory.readFile(suspectsPrefix, 0, func(file io.ReaderAt, size int64) error {
			body, err := new(framing.Seed).ReadFrame(file, 0, size)
			reader := codec.NewReader(body)
			s.suspects.ordinals = codec.ReadList(reader, "ordinal", maxSuspectCount, reader.ReadUint64)
			return err
		})
	}
	return s.suspects.ordinals
}

// listFailedOrdinals returns an ordinal of each unreadable period file, and the first one of each of the store's own holes.
func (s *Store) listFailedOrdinals() []uint64 {
	s.damage.mutex.Lock()
	holes := slices.Clone(s.damage.holes[:min(len(s.damage.holes), maxSuspectCount/2)])
	s.damage.mutex.Unlock()
	ordinals := s.retention.listUnreadable()
	for _, hole := range holes {
		found, err := readArchive(s, func(a *archive) (*row, error) { return a.findRowByHeight(hole.Sender, hole.FirstHeight) })
		if err == nil {
			ordinals = append(ordinals, found.ordinal)
		}
	}
	return ordinals
}

// saveSuspects adds the result of listFailedOrdinals to the file. A failed write is not an error: the next call repeats it.
func (s *Store) saveSuspects() {
	failed := s.listFailedOrdinals()
	s.suspects.mutex.Lock()
	defer s.suspects.mutex.Unlock()
	failed = slices.DeleteFunc(failed, func(ordinal uint64) bool { return slices.Contains(s.loadSuspects(), ordinal) })
	if len(failed) == 0 {
		return
	}
	ordinals := slices.Concat(s.suspects.ordinals, failed)
	ordinals = ordinals[max(0, len(ordinals)-maxSuspectCount):]
	frame := codec.AppendList(framing.BeginFrame(nil), ordinals, codec.AppendUint64)
	new(framing.Seed).SealFrame(frame, 0)
	if errors.Join(s.directory.overwriteFile(suspectsPrefix, 0, func(file io.WriterAt) error {
		_, err := file.WriteAt(frame, 0)
		return err
	}), s.directory.syncEntries()) == nil {
		s.suspects.ordinals = ordinals
	}
}

// RecheckDamage reads each link that an earlier process has found unreadable, with the rest of its period file.
// ListDamage then has those that are still wrong.
func (s *Store) RecheckDamage(ctx context.Context) {
	for _, holder := range append(s.listOlderStores(), s) {
		holder.suspects.mutex.Lock()
		ordinals := slices.Sorted(slices.Values(holder.loadSuspects()))
		holder.suspects.mutex.Unlock()
		var checked periodfile.Span
		for _, ordinal := range ordinals {
			if !checked.Contains(ordinal) {
				checked = holder.findSuspectSpan(ordinal)
				s.recheckLinks(ctx, holder, checked)
			}
		}
	}
}

// findSuspectSpan returns the ordinals whose links are unreadable if the file with that of ordinal is.
func (s *Store) findSuspectSpan(ordinal uint64) periodfile.Span {
	span, _ := readArchive(s, func(a *archive) (periodfile.Span, error) { // A closed store has none.
		span := periodfile.Span{First: ordinal, End: ordinal + 1}
		if a.periodFiles != nil && a.isRemoved(ordinal) {
			file, err := a.periodFiles.FindFile(ordinal)
			if span = file.Span; err != nil {
				return periodfile.Span{}, err
			}
		}
		return periodfile.Span{First: max(span.First, a.progress.base.linkCount), End: min(span.End, a.getLinkCount())}, nil
	})
	return span
}

// recheckLinks ends at the first read whose outcome is unknown. holder is s or one of its older stores.
func (s *Store) recheckLinks(ctx context.Context, holder *Store, span periodfile.Span) {
	checkedHeights := map[int]uint64{}
	for ordinal := span.First; ordinal < span.End && ctx.Err() == nil; ordinal++ {
		next, err := readArchive(holder, func(a *archive) (*row, error) { return a.readRow(ordinal) })
		if err != nil {
			return
		} else if next.height <= checkedHeights[next.sender] {
			continue
		}
		link, err := s.FindSuppliedLink(next.sender, next.height-1, time.Now().Add(time.Minute))
		if checkedHeights[next.sender] = math.MaxUint64; err != nil {
			return
		} else if link != nil {
			checkedHeights[next.sender] = link.Ready.Height
		}
	}
}
