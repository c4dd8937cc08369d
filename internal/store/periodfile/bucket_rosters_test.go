package periodfile_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/objectstore"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
	"github.com/hillcrest-clearing/quorate/internal/testkit/s3server"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestBucketReplacesUnusableRosters(t *testing.T) {
	t.Parallel()
	const groupSize = 100
	server, first := s3server.Start(t), testroster.NewFirstEpoch(4)
	second := first.Adopt(first.NewSuccessor(nil, nil), first.GetStartHeads(), evidence.Time(1_800_000_000e9))
	bucket, err := objectstore.NewBucket(server.Settings)
	if err != nil {
		t.Fatal(err)
	}
	fileSystem, root := bucket.OpenFS(), server.Settings.GetRoot()
	earlier := periodfile.NewDirectory(fileSystem, root+"/epoch-1-0", first.File, groupSize)
	later := periodfile.NewDirectory(fileSystem, root+"/epoch-2-0", second.File, groupSize)
	requireEpochCount := func(expected int, steps ...error) {
		t.Helper()
		epochs, err := earlier.ListLaterEpochs(0)
		if err = errors.Join(append(steps, err)...); err != nil || len(epochs) != expected {
			t.Fatalf("ListLaterEpochs has %d results and the error %v, expected %d and none", len(epochs), err, expected)
		}
		later.RecheckRosters()
	}
	requireEpochCount(1, periodfile.MarkRoot(fileSystem, root), later.RecordRosters())

	server.SetFault(func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/ROSTERS") {
			writer.WriteHeader(http.StatusInternalServerError)
		} else {
			forward.ServeHTTP(writer, request)
		}
	})
	if _, err := earlier.ListLaterEpochs(0); !errors.Is(err, disk.ErrUnavailable) {
		t.Fatalf("without a tombstone the error is %v, expected disk.ErrUnavailable", err)
	}
	requireEpochCount(0, fileSystem.(disk.WriteOnceFS).SupersedeFile(later.GetPath()+"/ROSTERS"))
	requireEpochCount(1, later.RecordRosters())

	server.DamageObject(t, server.ListKeys(t, "ROSTERS.r1")[0])
	requireEpochCount(0)
	requireEpochCount(1, later.RecordRosters())
	requireEpochCount(1, later.RecordRosters())
	if keys := server.ListKeys(t, disk.SupersededSuffix); len(keys) != 2 {
		t.Errorf("the tombstones are %q, expected those of the failing and the damaged object", keys)
	}
}
