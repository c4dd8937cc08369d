package evidence_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/hillcrest-clearing/quorate/evidence"
)

func (h *history) writeCompressedArchive() []byte {
	var file bytes.Buffer
	writer := requireValue(h.NewRosterFile().NewArchiveWriter(&file, h.getFullManifest().Ranges))
	writer.EnableCompression()
	for _, delivery := range h.deliveries {
		requireSuccess(writer.Write(delivery))
	}
	requireSuccess(writer.Close())
	return file.Bytes()
}

// replaceSegment returns the archive file of h, which has one segment, with that segment edited and valid checksums.
func (h *history) replaceSegment(file []byte, edit func(body []byte) []byte) []byte {
	parts := splitExport(file)
	edited := h.signExport(0, getFrameBody(parts[1]), edit(slices.Clone(getFrameBody(parts[2]))))
	clear(edited[len(edited)-len(evidence.Signature{}):])
	return edited
}

// generateText returns about size bytes with repeats at many distances, runs of one byte, and an uneven alphabet.
func generateText(random *rand.Rand, size int) string {
	var text strings.Builder
	for text.Len() < size {
		switch start := random.IntN(text.Len() + 1); random.IntN(20) {
		case 0:
			text.WriteString(text.String()[start:min(text.Len(), start+1<<random.IntN(11))])
		case 1:
			text.WriteString(strings.Repeat("-", random.IntN(100)))
		default:
			fmt.Fprintf(&text, `{"symbol":"%c%c","price":%.2f}`, 'A'+random.IntN(26), 'A'+random.IntN(3), random.ExpFloat64()*100)
		}
	}
	return text.String()
}

func newTextHistory(h *history, batchCount, size int) *history {
	random := rand.New(rand.NewPCG(1, uint64(size)))
	for index := range batchCount {
		h.deliverEntries(h.signBatch(index%2, newTextContent(generateText(random, size))))
	}
	return h
}

// checkCompressedFiles is checkBothVerifiers in a subtest, which is skipped where Node.js lacks zstd.
func checkCompressedFiles(t *testing.T, h *history, files ...[]byte) {
	t.Helper()
	t.Run("second verifier", func(t *testing.T) {
		if err := exec.Command("node", "--eval", "assert(zlib.zstdDecompressSync)").Run(); err != nil {
			t.Skipf("expected Node.js 22.15 or later: %v", err)
		}
		checkBothVerifiers(t, h.NewRosterFile(), files...)
	})
}

func TestSecondVerifierWithoutZstdRefusesOnlyCompressedFiles(t *testing.T) {
	t.Parallel()
	h := newTextHistory(newTwoPhaseHistory(), 2, 2000)
	rosterPath := writeTemporaryFile(t, requireValue(h.NewRosterFile().Encode()))
	runVerifier := func(file []byte) ([]byte, int) {
		return runNode(t, "testdata/verify_without_zstd.mjs", rosterPath, writeTemporaryFile(t, file))
	}
	if output, exitCode := runVerifier(h.writeArchive(h.getFullManifest().Ranges...)); exitCode != 0 {
		t.Errorf("exit code is %d for a plain file, expected 0: %s", exitCode, output)
	}
	if output, exitCode := runVerifier(h.writeCompressedArchive()); exitCode != 2 || !bytes.Contains(output, []byte("Node.js 22.15")) {
		t.Errorf("exit code is %d for a compressed file, expected 2 and the required version: %s", exitCode, output)
	}
}

func TestCompressedArchiveIsSmallerAndReadByRange(t *testing.T) {
	t.Parallel()
	h := newTextHistory(newTwoPhaseHistory(), 20, 150<<10)
	h.deliverEntries(h.signBatch(2, newTextContent(strings.Repeat("\x00", 256<<10))))
	plain, compressed := h.writeArchive(h.getFullManifest().Ranges...), h.writeCompressedArchive()
	if len(compressed) > len(plain)/3 || len(splitExport(compressed)) < 6 {
		t.Errorf("the file has %d bytes and %d parts, expected a third of %d and several segments",
			len(compressed), len(splitExport(compressed)), len(plain))
	}
	requireSuccess(verifyEvidence(h.NewRosterFile(), compressed))
	checkCompressedFiles(t, h, compressed, plain)
	index := requireValue(h.ParseArchiveIndex(requireValue(h.IndexArchive(bytes.NewReader(compressed))).Encode()))
	for position := range h.deliveries {
		deliveries, firstPosition, err := index.ReadSegment(bytes.NewReader(compressed), position)
		requireSuccess(err)
		actual, expected := deliveries[position-firstPosition:][:1], h.deliveries[position:][:1]
		if !bytes.Equal(evidence.AppendDeliveries(nil, actual), evidence.AppendDeliveries(nil, expected)) {
			t.Errorf("delivery %d differs from the one written", position)
		}
	}
	compressed[len(compressed)-200] ^= 1
	_, _, err := index.ReadSegment(bytes.NewReader(compressed), len(h.deliveries)-1)
	checkErrorContains(t, err, "checksum does not match")
	_, _, err = index.ReadSegment(bytes.NewReader(compressed), 0)
	requireSuccess(err)
}

func compressBytes(data []byte, options ...zstd.EOption) []byte {
	options = append([]zstd.EOption{zstd.WithSingleSegment(true), zstd.WithEncoderCRC(false)}, options...)
	return requireValue(zstd.NewWriter(nil, options...)).EncodeAll(data, nil)
}

func TestOnlyOnePlainFrameInATwoPhaseArchiveIsValid(t *testing.T) {
	t.Parallel()
	h := newTextHistory(newTwoPhaseHistory(), 2, 2000)
	plain := h.writeArchive(h.getFullManifest().Ranges...)
	var files [][]byte
	for name, edit := range map[string]func([]byte) []byte{
		"checksum":        func(body []byte) []byte { return compressBytes(body, zstd.WithEncoderCRC(true)) },
		"window":          func(body []byte) []byte { return compressBytes(body, zstd.WithSingleSegment(false)) },
		"two frames":      func(body []byte) []byte { return append(compressBytes(body[:100]), compressBytes(body[100:])...) },
		"skippable frame": func(body []byte) []byte { return append(compressBytes(body), 0x50, 0x2a, 0x4d, 0x18, 0, 0, 0, 0) },
		"nested":          func(body []byte) []byte { return compressBytes(compressBytes(body)) },
		"only the magic":  func(body []byte) []byte { return compressBytes(body)[:4] },
		"truncated":       func(body []byte) []byte { return compressBytes(body)[:500] },
		"no last block":   func(body []byte) []byte { body = compressBytes(body); body[7] &^= 1; return body },
		"over 8 MiB":      func([]byte) []byte { return compressBytes(make([]byte, 8<<20+1)) },
		"understated size": func([]byte) []byte {
			return slices.Replace(compressBytes(make([]byte, 64<<20)), 5, 9, 0, 0, 16, 0)
		},
	} {
		files = append(files, h.replaceSegment(plain, edit))
		if err := verifyEvidence(h.NewRosterFile(), files[len(files)-1]); classifyError(err) != "invalid" {
			t.Errorf("%s: the error is %v, expected an invalid file", name, err)
		}
	}
	parts := splitExport(h.writeExport(h.getFullManifest()))
	signed := h.signExport(h.getFullManifest().Exporter, getFrameBody(parts[1]), compressBytes(getFrameBody(parts[2])))
	checkErrorContains(t, verifyEvidence(h.NewRosterFile(), signed), "certificate")
	checkCompressedFiles(t, h, append(files, signed)...)

	h = newTextHistory(newHistory(4), 2, 2000)
	if plain = h.writeArchive(h.getFullManifest().Ranges...); !bytes.Equal(h.writeCompressedArchive(), plain) {
		t.Error("the file of a three-phase epoch has changed")
	}
	compressed := h.replaceSegment(plain, func(body []byte) []byte { return compressBytes(body) })
	checkErrorContains(t, verifyEvidence(h.NewRosterFile(), compressed), "certificate")
	checkBothVerifiers(t, h.NewRosterFile(), compressed)
}

func TestSecondVerifierDecompressesEachLevel(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 300, 20_000, 200_000} {
		h := newTextHistory(newTwoPhaseHistory(), 3, size)
		var files [][]byte
		for level := zstd.SpeedFastest; level <= zstd.SpeedBestCompression; level++ {
			file := h.replaceSegment(h.writeArchive(h.getFullManifest().Ranges...), func(body []byte) []byte {
				return compressBytes(body, zstd.WithEncoderLevel(level))
			})
			requireSuccess(verifyEvidence(h.NewRosterFile(), file))
			files = append(files, file)
		}
		checkCompressedFiles(t, h, files...)
	}
}

// The committed file stays valid whatever a later version of the encoder writes. Each alteration has valid checksums.
func TestSecondVerifierAgreesOnAlteredCompressedSegments(t *testing.T) {
	t.Parallel()
	h, path := newTextHistory(newTwoPhaseHistory(), 1, 3000), filepath.Join("testdata", "compressed-archive.export")
	if *shouldUpdateVectors {
		requireSuccess(os.WriteFile(path, h.writeCompressedArchive(), 0o644))
	}
	files := [][]byte{requireValue(os.ReadFile(path))}
	requireSuccess(verifyEvidence(h.NewRosterFile(), files[0]))
	for offset := range getFrameBody(splitExport(files[0])[2]) {
		files = append(files, h.replaceSegment(files[0], func(body []byte) []byte { body[offset] ^= 1 << (offset % 8); return body }))
	}
	checkCompressedFiles(t, h, files...)
}
