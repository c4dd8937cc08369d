package evidence

import (
	"bufio"
	"io"
)

// stickyReader repeats its first error, which bufio.Reader.Peek consumes.
type stickyReader struct {
	input io.Reader
	err   error
}

func (r *stickyReader) Read(data []byte) (count int, _ error) {
	if r.err == nil {
		count, r.err = r.input.Read(data)
	}
	return count, r.err
}

// newExportInput returns an argument of peekStart.
func newExportInput(input io.Reader) *bufio.Reader {
	return bufio.NewReader(&stickyReader{input: input})
}
