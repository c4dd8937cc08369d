# Compression of archive files

**Problem.** An archive of text bulletins is mostly redundant: bodies, and in each link digests that the certificates repeat.
A read must still fetch only one segment, and both verifiers must read the files.

| Option | Result |
| --- | --- |
| The whole file as a seekable zstd stream | Not built. Every reader of an export's start needs a second path, and a read by range needs a second index. `zstd -d` would have served the second verifier's users. |
| One zstd frame as the body of each segment's frame | Built. Offsets, checksums, the manifest, the index cache and the repair of damage are unchanged, and segments are decompressed on the cores that verify them. |
| Checksums over the uncompressed segment | Not built. A zstd frame has bits that change no content, so an altered file could have stayed valid, and damage would reach the decoder unannounced. |
| Compressing exports too | Not built. Their users can compress the file, and read it only once. |

The zstd magic is above the limit of a segment's certificate count, so no flag is needed. Only two-phase epochs are compressed, whose format
no release has read. The files of earlier epochs still verify with earlier releases.

**Ratios** at 61 members are in [the storage page](../docs/storage.md#disk-sizing): 1.3, 2.1 and 3.1 for JSON at 100, 1,157 and 3,000 a second, and 1.1 for
random bodies. At low rates signatures dominate. On a 67 MB file of four members, the `zstd` command gave 4.2 at level 1 and 4.1 at level 3 for
the whole file, so the library's default level was kept. Speed was not compared.

**The second verifier** first had its own decoder of 215 lines, since Node.js 20 has no zstd. On 43,859 frames it never returned other content than the
Go library, but it decoded 10 altered frames that the library refused. `node:zlib` replaced it: only compressed files now need Node.js 22.15, and an earlier
version exits with 2 on them. In Node.js 22.22, `zstdDecompressSync` returns without an error on a truncated frame and on data after a frame, so the
verifier walks the block headers too.

**Wrong guess.** The library's `DecodeAll` accepts several frames, and skippable ones. The format allows one, so the blocks are walked first.
