package objectstore_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/objectstore"
	"github.com/hillcrest-clearing/quorate/internal/testkit/s3server"
)

// listSkewedBucket lists a bucket whose clock is offset ahead of the host's. Like S3, it refuses a skew above 15 minutes.
func listSkewedBucket(t *testing.T, offset time.Duration) (err error) {
	t.Helper()
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		now := time.Now().Add(offset).UTC()
		response.Header().Set("Date", now.Format(http.TimeFormat))
		body := "<ListBucketResult><Contents><Key>node/file</Key></Contents></ListBucketResult>"
		if signedAt, _ := time.Parse("20060102T150405Z", request.Header.Get("X-Amz-Date")); now.Sub(signedAt).Abs() > 15*time.Minute {
			response.WriteHeader(http.StatusForbidden)
			body = "<Error><Code>RequestTimeTooSkewed</Code></Error>"
		}
		_, _ = io.WriteString(response, body)
	}))
	defer server.Close()
	settings := objectstore.Settings{URL: "s3://bulletins/node", Endpoint: server.URL, CredentialsFile: filepath.Join(t.TempDir(), "keys")}
	const credentials = "[default]\naws_access_key_id = a\naws_secret_access_key = b\n"
	requireNoError(t, os.WriteFile(settings.CredentialsFile, []byte(credentials), 0o600))
	_, err = openFS(t, settings).List(settings.GetRoot())
	return err
}

func TestBucketNeedsNoCorrectHostClock(t *testing.T) {
	for _, offset := range []time.Duration{0, 20 * time.Minute, -30 * 365 * 24 * time.Hour} {
		requireNoError(t, listSkewedBucket(t, offset))
	}
}

// checkCorrectedSignatures lets the real store, which tolerates the offset, verify the signatures.
func checkCorrectedSignatures(t *testing.T, server *s3server.Server) {
	t.Helper()
	server.SetFault(func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
		now := time.Now().Add(10 * time.Minute).UTC()
		if signedAt, _ := time.Parse("20060102T150405Z", request.Header.Get("X-Amz-Date")); now.Sub(signedAt).Abs() > 5*time.Minute {
			writer.Header().Set("Date", now.Format(http.TimeFormat))
			writer.WriteHeader(http.StatusForbidden)
		} else {
			forward.ServeHTTP(writer, request)
		}
	})
	defer server.SetFault(nil)
	fileSystem, path := openFS(t, server.Settings), server.Settings.GetRoot()+"/skewed/ä +@%=&"
	requireNoError(t, storeFile(fileSystem, path, generateContent(100_000)))
	if info, err := fileSystem.Stat(path); err != nil || info.Size() != 100_000 {
		t.Errorf("Stat returns %+v and %v, expected the stored file", info, err)
	}
	_, err := readFile(fileSystem, path)
	requireNoError(t, err)
}
