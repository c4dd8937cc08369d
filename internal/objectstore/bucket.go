// Package objectstore presents a bucket of an S3-compatible store as the file system of an archive.
// It only lists, reads and creates objects, so the bucket may be write-once.
package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5" //nolint:gosec // S3 requires Content-MD5 for a bucket with Object Lock.
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/hillcrest-clearing/quorate/internal/disk"
)

// requestTimeout bounds the time in which a request with its retries makes no progress, since several can share a slow link.
// uploadTimeout is that for an archive file, and allows 1 MiB a second. It also bounds the whole of any request.
const requestTimeout, uploadTimeout = 5 * time.Second, 90 * time.Second

// Bucket is a client of one bucket. Its paths are BUCKET/KEY. It is safe for concurrent use.
type Bucket struct {
	client    minio.Core
	transport *storeTransport
	// root is Settings.GetRoot, which starts with name.
	name, root string
	// retryAt is nil, or the time until which requests fail at once after a timeout, so that reads do not queue behind a stall.
	retryAt atomic.Pointer[time.Time]
}

// NewBucket validates settings, and sends no request.
func NewBucket(settings Settings) (*Bucket, error) {
	name, endpoint, err := settings.parseLocation()
	provider := credentialsFile(settings.CredentialsFile)
	if _, credentialsError := provider.Retrieve(); err != nil || credentialsError != nil {
		return nil, errors.Join(err, credentialsError)
	}
	transport := newStoreTransport(provider)
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: credentials.New(provider), Secure: endpoint.Scheme == "https", Region: settings.Region, MaxRetries: 3,
		Transport: transport,
	})
	if err != nil {
		return nil, fmt.Errorf("archive_endpoint: %w", err)
	}
	client.SetS3EnableDualstack(false) // It would replace the host of an Amazon endpoint.
	return &Bucket{client: *client, transport: transport, name: name, root: settings.GetRoot()}, nil
}

// newUnavailableError does not wrap cause, in which a caller could find fs.ErrNotExist or io.ErrUnexpectedEOF.
func newUnavailableError(operation, path string, cause error) error {
	text := cause.Error()
	if response := minio.ToErrorResponse(cause); response.StatusCode != 0 { // The rest of a response can repeat the request's headers.
		text = fmt.Sprintf("it answers with status %d and the code %.64q", response.StatusCode, response.Code)
	} else if network, isNetworkError := errors.AsType[*net.OpError](cause); isNetworkError { // Its local port differs in each attempt.
		text = fmt.Sprintf("%s %s: %s", network.Op, network.Addr, network.Err)
	}
	return &fs.PathError{Op: operation, Path: path, Err: fmt.Errorf("%w: %s", disk.ErrUnavailable, text)}
}

// sendRequest calls send with the key of path, and ends it after timeout without progress. Each error is a disk.ErrUnavailable.
func (b *Bucket) sendRequest(
	ctx context.Context, timeout time.Duration, operation, path string, send func(ctx context.Context, key string) error,
) error {
	if retryAt := b.retryAt.Load(); retryAt != nil && time.Now().Before(*retryAt) {
		return newUnavailableError(operation, path, context.DeadlineExceeded)
	}
	ctx, cancel := context.WithTimeout(ctx, uploadTimeout)
	defer cancel()
	ctx, stop := withProgressTimeout(ctx, timeout)
	defer stop()
	_, key, _ := strings.Cut(path, "/")
	err := send(ctx, key)
	if errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
		b.retryAt.Store(new(time.Now().Add(requestTimeout)))
		b.transport.base.CloseIdleConnections() // What has ended this connection may have ended them too.
	}
	if err = cmp.Or(context.Cause(ctx), err); err != nil { // The library ends a listing without an error when ctx ends.
		return newUnavailableError(operation, path, err)
	}
	return nil
}

// listObjects returns the size and the time of the objects whose paths start with prefix, by the rest of the path up to and including
// the next slash.
func (b *Bucket) listObjects(prefix string) (map[string]fileInfo, error) {
	objects := map[string]fileInfo{}
	err := b.sendRequest(context.Background(), requestTimeout, "list", prefix, func(ctx context.Context, key string) error {
		for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: key, FetchOwner: new(false)}) {
			if object.Err != nil {
				return object.Err
			}
			objects[strings.TrimPrefix(object.Key, key)] = fileInfo{size: object.Size, modifiedAt: object.LastModified}
		}
		return nil
	})
	return objects, err
}

// readRange returns size bytes from offset, or fewer at the end of the object.
func (b *Bucket) readRange(path string, offset int64, size int) (data []byte, err error) {
	mayBeMissing := false
	err = b.sendRequest(context.Background(), requestTimeout, "read", path, func(ctx context.Context, key string) error {
		var options minio.GetObjectOptions
		if err := options.SetRange(offset, offset+int64(size)-1); err != nil {
			return err
		}
		body, _, header, err := b.client.GetObject(ctx, b.name, key, options)
		if response := minio.ToErrorResponse(err); response.StatusCode == http.StatusRequestedRangeNotSatisfiable {
			return nil
		} else if mayBeMissing = response.Code == minio.NoSuchKey || response.Code == minio.AccessDenied; err != nil {
			return err
		}
		defer body.Close()
		if offset > 0 && !strings.HasPrefix(header.Get("Content-Range"), fmt.Sprintf("bytes %d-", offset)) {
			return errors.New("it ignores the header Range")
		}
		data, err = io.ReadAll(io.LimitReader(body, int64(size)))
		return err
	})
	// The library also reports a proxy's 404 as NoSuchKey, and a store that limits listings to a prefix answers AccessDenied.
	if mayBeMissing {
		objects, listError := b.listObjects(path)
		if _, exists := objects[""]; listError == nil && !exists {
			return nil, &fs.PathError{Op: "read", Path: path, Err: fs.ErrNotExist}
		}
	}
	return data, err
}

func openChunks(chunks [][]byte) io.Reader { return new(net.Buffers(slices.Clone(chunks))) }

// storeObject stores the concatenation of chunks at path with one request, unless the object exists with that content.
func (b *Bucket) storeObject(ctx context.Context, timeout time.Duration, path string, chunks [][]byte) error {
	md5Hash, sha256Hash, storedHash := md5.New(), sha256.New(), sha256.New()    //nolint:gosec // See the import.
	size, _ := io.Copy(io.MultiWriter(md5Hash, sha256Hash), openChunks(chunks)) // Neither side fails.
	if _, err := io.Copy(storedHash, &objectReader{bucket: b, path: path}); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if err == nil && bytes.Equal(storedHash.Sum(nil), sha256Hash.Sum(nil)) {
		return nil
	}
	return b.sendRequest(ctx, timeout, "write", path, func(ctx context.Context, key string) error {
		_, err := b.client.PutObject(ctx, b.name, key, openChunks(chunks), size,
			base64.StdEncoding.EncodeToString(md5Hash.Sum(nil)), hex.EncodeToString(sha256Hash.Sum(nil)),
			minio.PutObjectOptions{DisableContentSha256: true}) // It selects the given digest instead of signed chunks.
		return err
	})
}
