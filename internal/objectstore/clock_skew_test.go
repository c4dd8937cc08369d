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
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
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
	fileSystem := openFS(t, settings)
	for range 2 { // The first response may be what corrects the time.
		_, err = fileSystem.List(settings.GetRoot())
	}
	return err
}

func TestBucketNeedsNoCorrectHostClock(t *testing.T) {
	requireNoError(t, listSkewedBucket(t, 0))
	knownbug.ExpectFailure(t, "F491", listSkewedBucket(t, 20*time.Minute))
}
