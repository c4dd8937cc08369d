# An archive in an S3-compatible store

**Problem.** Seven years at 100 million bulletins a day are over 100 TB for each firm. That is affordable in object storage, and
rules for records often require a write-once bucket. `archive_dir` renames files, removes them, and rewrites its caches.

## Where the seam is

| Option | Result |
| --- | --- |
| An interface of objects under `periodfile.Directory`, for directories and buckets | Not built. It rewrites the directory's code, whose order of syncs the crash tests cover through `disk.FS`. |
| A local directory that a background task uploads and evicts | Not built. It needs a second record of what is stored, and space on the disk that retention must free. |
| A `disk.FS` with rename as copy and delete | Not built. A write-once bucket refuses it, and a copy reads the damaged object. |
| A `disk.FS` that keeps temporary files in memory, and hides a file with a tombstone | Built. Retention, reads by range, adoption and import are the same code. Two callers ask for `disk.WriteOnceFS`. |

A file is verified in memory, stored with one request under a name with 64 random bits, and read back. Before the local links
go, it is read again. Multipart uploads would save up to 64 MiB of memory, but abandoned parts need a delete to go away.
`disk.TimeoutFS` does not fit: its `Close` does not wait, and requests can be canceled, which calls to a mount cannot.

## Absence needs a listing

The client reports any 404 for an object as `NoSuchKey`, also a proxy's, and a `HEAD` cannot tell a missing bucket from a missing
key. So only a successful listing proves a name absent. Every other failure is `disk.ErrUnavailable`, which does not wrap its
cause: a missing credentials file is an `fs.ErrNotExist`, and a broken connection an `io.ErrUnexpectedEOF`, like a truncated file.
The client also ends a listing without an error when its context ends, which would look like an empty directory.

A directory's unreadable file is written again, and an unreadable earlier directory is not adopted. In a bucket, failed requests are
ordinary, and a needless copy can never be deleted. So those paths wait on `disk.ErrUnavailable`. One does not: a node without
`data_dir` that neither starts from a checkpoint nor is restored fetches from its peers, since its vote should not wait for a bucket.

## The client

minio-go takes explicit keys and an explicit transport. Its default transport would use a proxy from the environment, and its
reader of credentials files would take a profile from the environment and run a `credential_process`, so neither is used.

## Wrong guesses

- Creating the prefix also marked its ancestors, which keys that are limited to the prefix may not do. They now count as present.
- A new SeaweedFS master accepts one write, and blocks the next for 15 s. That looked like a timeout that was too short.
- A damaged checkpoint file was replaced under its own name. A refused overwrite would have stopped all later checkpoints, so in a
  bucket it gets a tombstone, and its successor the suffix `.r1`.
