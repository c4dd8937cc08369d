package evidence

import "github.com/hillcrest-clearing/quorate/internal/codec"

// Reader is the input of the functions and methods that read one binary encoding, such as Roster.ReadCertificate.
// It keeps the first error. Its method Finish returns that error, or one for trailing bytes; the values that
// were read are usable only if Finish returns nil.
type Reader = codec.Reader

// NewReader returns a Reader of data.
func NewReader(data []byte) *Reader { return codec.NewReader(data) }
