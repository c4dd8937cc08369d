package timestamping

import (
	"crypto/sha256"
	"io"
	"strings"
	"testing"
)

func TestDigestRecorderRequiresOneContent(t *testing.T) {
	t.Parallel()
	var recorder DigestRecorder
	for _, read := range []struct {
		content   string
		limit     int64
		hasDigest bool
	}{{"partial", 2, false}, {"first", 100, true}, {"first", 100, true}, {"second", 100, false}, {"first", 100, false}} {
		_, _ = io.CopyN(io.Discard, recorder.WrapReader("path", io.NopCloser(strings.NewReader(read.content))), read.limit)
		digest, err := recorder.GetDigest("path")
		if (err == nil) != read.hasDigest || err == nil && digest != sha256.Sum256([]byte("first")) {
			t.Errorf("after the read %+v, the digest is %s and the error is %v", read, digest, err)
		}
	}
}
