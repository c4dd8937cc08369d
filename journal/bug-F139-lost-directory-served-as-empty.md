# F139: a store whose files disappeared was served as empty

**Found by** a model-run tester of the storage fixes, on unchanged processes. The fix of F8 and K22 had caused it.

**How it showed.** The directory of a closed epoch was deleted, moved or unmounted under a running node. Saved bulletins got 404, complete searches omitted
them, and a retried id was delivered a second time. In the current epoch the node continued on a new store without `LOCK` and `ORIGIN`. A deleted `older-*`
directory was never created again.

**Cause.** The file check recovered the store. Recovery found no manifest, and took that for a first start, while the node still counted the epoch as complete.

**Fix.** A store remembers the identity and the serial of its manifest, and refuses to recover from none, from another store's or from an earlier one. A
finished store also refuses a recovery that has fewer links. Reads continue from the open files, the margin counts the member, and the store resumes when the
files return. The file check also notices missing manifests. No later epoch starts to write while those of epoch 1 are missing. An older store is replaced by an empty one, since its readers refuse what is not fetched.

**Options.** Starting empty in the running process would have to withdraw the finished epoch from each reader, and the origin from the voter. It would also
write into an unused mount point. A restart does the first two already.

**Tests.** `lost_directory_test.go` in `internal/store` and in `internal/history`.

**Cost.** If the files are gone for good, the node needs a restart, which its status says. One more `stat` a second for each store.
