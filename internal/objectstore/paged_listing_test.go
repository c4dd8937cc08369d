package objectstore_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/objectstore"
)

// The store answers each request within the limit of 5 s, and all pages together take 6 s.
func TestListingOfManyPagesDoesNotTimeOut(t *testing.T) {
	t.Parallel()
	const pageCount, pageDelay = 15, 400 * time.Millisecond
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		time.Sleep(pageDelay)
		page, _ := strconv.Atoi(request.FormValue("continuation-token")) // The first request has none.
		_, _ = fmt.Fprintf(response, "<ListBucketResult><IsTruncated>%t</IsTruncated><NextContinuationToken>%d</NextContinuationToken>"+
			"<Contents><Key>archive/files/%d</Key><Size>1</Size></Contents></ListBucketResult>", page+1 < pageCount, page+1, page)
	}))
	defer server.Close()
	settings := createSettings(t, server.URL)
	names, err := openFS(t, settings).List(settings.GetRoot() + "/files")
	if err != nil || len(names) != pageCount {
		t.Fatalf("the listing is %q with the error %v, expected %d names", names, err, pageCount)
	}
}

// The body takes 6 s, and never pauses for long.
func TestSlowReadDoesNotTimeOut(t *testing.T) {
	t.Parallel()
	const size, byteDelay = 30, 200 * time.Millisecond
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		response.Header().Set("Content-Length", strconv.Itoa(size))
		for range size {
			_, _ = response.Write([]byte{1})
			_ = http.NewResponseController(response).Flush()
			time.Sleep(byteDelay)
		}
	}))
	defer server.Close()
	settings := createSettings(t, server.URL)
	if content, err := readFile(openFS(t, settings), settings.GetRoot()+"/file"); err != nil || len(content) != size {
		t.Fatalf("the read returns %d bytes and the error %v, expected %d bytes", len(content), err, size)
	}
}

func createSettings(t *testing.T, endpoint string) objectstore.Settings {
	t.Helper()
	settings := objectstore.Settings{
		URL: "s3://bucket/archive", Endpoint: endpoint, Region: "test", CredentialsFile: filepath.Join(t.TempDir(), "credentials"),
	}
	requireNoError(t, os.WriteFile(settings.CredentialsFile, []byte("aws_access_key_id = id\naws_secret_access_key = secret\n"), 0o600))
	return settings
}
