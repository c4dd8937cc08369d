package offload

import (
	"io/fs"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/disk"
)

const pageSize = 8 << 10

// pageFile allocates the pages of a file that exists only while one of them is in use.
type pageFile struct {
	// createFile is nil after Pool.Close.
	createFile func() (disk.File, error)
	file       disk.File
	// unusedPages are below pageCount.
	unusedPages []uint32
	pageCount   uint32
}

// writePages returns the numbers of the pages to which it has written data.
func (f *pageFile) writePages(data []byte) (pages []uint32, err error) {
	if f.createFile == nil {
		return nil, fs.ErrClosed
	} else if f.file == nil {
		file, err := f.createFile()
		if err != nil {
			return nil, err
		}
		f.file = file
	}
	for chunk := range slices.Chunk(data, pageSize) {
		page := f.pageCount
		if last := len(f.unusedPages) - 1; last >= 0 {
			page, f.unusedPages = f.unusedPages[last], f.unusedPages[:last]
		} else {
			f.pageCount++
		}
		pages = append(pages, page)
		if _, err := f.file.WriteAt(chunk, int64(page)*pageSize); err != nil {
			f.freePages(pages)
			return nil, err
		}
	}
	return pages, nil
}

// readPages fills data from pages, a result of writePages for as many bytes.
func (f *pageFile) readPages(data []byte, pages []uint32) error {
	if f.file == nil {
		return fs.ErrClosed
	}
	for index, page := range pages {
		if _, err := f.file.ReadAt(data[index*pageSize:min(len(data), (index+1)*pageSize)], int64(page)*pageSize); err != nil {
			return err
		}
	}
	return nil
}

func (f *pageFile) freePages(pages []uint32) {
	if f.unusedPages = append(f.unusedPages, pages...); len(f.unusedPages) == int(f.pageCount) {
		f.closeFile()
		f.unusedPages, f.pageCount = nil, 0
	}
}

func (f *pageFile) closeFile() {
	if f.file != nil {
		_ = f.file.Close() // Nothing needs its content.
		f.file = nil
	}
}
