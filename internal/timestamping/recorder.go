package timestamping

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"slices"
	"sync"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// DigestRecorder hashes files as a verifier reads them: a separate read could return other content than the verified one.
// Its zero value is ready, and it is safe for concurrent use.
type DigestRecorder struct {
	mutex sync.Mutex
	// digests has, by path, the distinct digests of the reads that reached the end.
	digests map[string][]evidence.Digest
}

// WrapReader returns a reader of input, which is the file at path from its start.
func (r *DigestRecorder) WrapReader(path string, input io.ReadCloser) io.ReadCloser {
	return &hashingReader{ReadCloser: input, recorder: r, path: path, hash: sha256.New()}
}

// GetDigest returns the digest of the file at path. It fails unless a read has reached the end, and all such reads agree.
func (r *DigestRecorder) GetDigest(path string) (digest evidence.Digest, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if count := len(r.digests[path]); count != 1 {
		return digest, fmt.Errorf("%s had %d different contents during the verification, expected 1", path, count)
	}
	return r.digests[path][0], nil
}

func (r *DigestRecorder) addDigest(path string, digest evidence.Digest) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.digests == nil {
		r.digests = map[string][]evidence.Digest{}
	}
	if !slices.Contains(r.digests[path], digest) {
		r.digests[path] = append(r.digests[path], digest)
	}
}

type hashingReader struct {
	io.ReadCloser
	recorder *DigestRecorder
	path     string
	hash     hash.Hash
}

func (r *hashingReader) Read(data []byte) (int, error) {
	count, err := r.ReadCloser.Read(data)
	if r.hash.Write(data[:count]); err == io.EOF {
		r.recorder.addDigest(r.path, evidence.Digest(r.hash.Sum(nil)))
	}
	return count, err
}
