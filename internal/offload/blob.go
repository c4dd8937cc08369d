package offload

import (
	"crypto/sha256"
	"runtime"
	"weak"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// Blob is immutable data in memory, or its stub.
type Blob struct {
	// Either data or digest is zero.
	data   []byte
	digest evidence.Digest
}

// OffloadBlob returns a Blob of data, which is not empty. It keeps data in memory if the write fails.
func (p *Pool) OffloadBlob(data []byte) *Blob {
	original := &Blob{data: data}
	if p == nil {
		return original
	}
	// The second hash keeps a peer from choosing the digest of a batch or a certificate.
	stub := &Blob{digest: sha256.Sum256(new(sha256.Sum256(data))[:])}
	getStub := func(r *record) *weak.Pointer[Blob] { return &r.blob }
	return storeObject(p, stub.digest, original, stub, getStub, func() []byte { return data })
}

// LoadBlob returns the data of blob.
func (p *Pool) LoadBlob(blob *Blob) ([]byte, error) {
	if blob.data != nil {
		return blob.data, nil
	}
	defer runtime.KeepAlive(blob)
	return p.readObject(blob.digest)
}
