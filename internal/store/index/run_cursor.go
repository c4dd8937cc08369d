package index

import (
	"errors"
	"fmt"
	"path/filepath"
	"sort"
	"sync"
)

// ErrUnreadable reports a run that is damaged or missing.
var ErrUnreadable = errors.New("a run is unreadable")

// runCursor iterates over the entries of a run that are not below first.
type runCursor struct {
	run   *Run
	first indexEntry
	// parents has the inner pages from the root down, each with only the children that remain.
	parents []page
	// entryDecoder reads the current leaf. Its entry is valid after advance returns true.
	entryDecoder
	// err is valid after advance returns false.
	err error
	// buffer has the last page that was read.
	buffer []byte
}

// cursorPool saves a seek the allocation of a page.
var cursorPool = sync.Pool{New: func() any { return new(runCursor) }}

func (r *Run) newCursor(first indexEntry) *runCursor {
	cursor := cursorPool.Get().(*runCursor)
	*cursor = runCursor{run: r, first: first, parents: cursor.parents[:0], buffer: cursor.buffer}
	cursor.descendToPage(r.RootOffset)
	return cursor
}

// releaseCursor is optional, and is the last use of c.
func (c *runCursor) releaseCursor() { cursorPool.Put(c) }

func (c *runCursor) recordError(err error) {
	c.parents, c.data, c.err = nil, nil, fmt.Errorf("%w: %s: %w", ErrUnreadable, filepath.Base(c.run.path), err)
}

func (c *runCursor) descendToPage(offset int64) {
	child, err := c.run.readPage(offset, &c.buffer)
	switch {
	case err != nil:
		c.recordError(err)
	case len(c.parents) > 0 && child.level+1 != c.parents[len(c.parents)-1].level:
		c.recordError(fmt.Errorf("page at offset %d has level %d, its parent has %d",
			offset, child.level, c.parents[len(c.parents)-1].level))
	case child.level == 0:
		c.entryDecoder = entryDecoder{data: child.data}
	default:
		start := sort.Search(len(child.children), func(index int) bool { return compareEntries(&child.children[index], &c.first) >= 0 })
		c.parents = append(c.parents, page{level: child.level, children: child.children[start:]})
	}
}

func (c *runCursor) advanceEntry() bool {
	for {
		for len(c.data) > 0 {
			if !c.decodeEntry() {
				c.recordError(errMalformedEntry)
			} else if compareEntries(&c.entry, &c.first) >= 0 {
				return true
			}
		}
		if len(c.parents) == 0 {
			return false
		}
		parent := &c.parents[len(c.parents)-1]
		if len(parent.children) == 0 {
			c.parents = c.parents[:len(c.parents)-1]
			continue
		}
		offset := int64(parent.children[0].value)
		parent.children = parent.children[1:]
		c.descendToPage(offset)
	}
}
