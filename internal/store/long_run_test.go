package store

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// The supplier of the repair omits the certificate that the damaged link had, from which its predecessor has its release time.
func TestRunThatARepairHasJoinedIsReviewed(t *testing.T) {
	t.Parallel()
	prompt, _ := buildConfirmedChain(4)
	head, later := prompt[3].GetHead(), prompt[3].Stamp.Latest.Add(testGroup.Limits.BlockLifetime)
	next := testGroup.Deliver([]evidence.Head{head}, later, testGroup.SignBatch(0, head, later, evidence.Content{}))[0]
	next.Certificate = testGroup.Confirm(prompt[3].Stamp.Latest.Add(testGroup.Limits.BlockLifetime-10_000_000), next.Ready)
	expected := append(slices.Clip(prompt), next)
	fs, peer := vfs.NewMem(), openStoreWithLinks(t, vfs.NewMem(), expected)
	store := openStoreWithLinks(t, fs, expected)
	reviewAllReleases(t, store, peer)
	damaged, err := store.archive.readRow(3)
	requireNoError(t, err)
	requireNoError(t, store.Close())
	editFile(t, fs, testDirectory+"/"+formatFileName(archivePrefix, 0), func(data []byte) []byte {
		data[damaged.offset+20] ^= 1
		return data
	})
	store = openStoreWithLinks(t, fs, nil)
	requireNoError(t, store.Repair([]evidence.Delivery{{Link: prompt[3].Link}, next}))
	reviewAllReleases(t, store, peer)
	requireDeliveries(t, store, model{deliveries: expected})
}
