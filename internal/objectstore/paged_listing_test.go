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
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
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
	settings := objectstore.Settings{
		URL: "s3://bucket/archive", Endpoint: server.URL, Region: "test", CredentialsFile: filepath.Join(t.TempDir(), "credentials"),
	}
	requireNoError(t, os.WriteFile(settings.CredentialsFile, []byte("aws_access_key_id = id\naws_secret_access_key = secret\n"), 0o600))
	names, err := openFS(t, settings).List(settings.GetRoot() + "/files")
	if err == nil && len(names) != pageCount {
		t.Fatalf("the listing is %q, expected %d names", names, pageCount)
	}
	knownbug.ExpectFailure(t, "F462", err)
}
