package evidence_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// classifyError returns the verdict of a verifier's error, as the vectors name it.
func classifyError(err error) string {
	switch {
	case err == nil:
		return "valid"
	case errors.Is(err, evidence.ErrUnknownFormatVersion):
		return "unknown_version"
	case errors.Is(err, evidence.ErrUnreadable):
		return "unreadable"
	case errors.Is(err, evidence.ErrOtherBranch):
		return "other_branch"
	}
	return "invalid"
}

// verifyFile verifies a proof of either format, or an export.
func verifyFile(roster *evidence.Roster, file []byte) (err error) {
	if evidence.IsExport(file) {
		return verifyExport(roster, file)
	}
	if format, _ := evidence.ReadDocumentFormat(file); format == evidence.FormatEquivocation {
		_, err = roster.VerifyEquivocationProof(file)
	} else {
		_, err = roster.VerifyProof(file)
	}
	return err
}

func decodeJSON(document []byte) (tree any) {
	requireSuccess(json.Unmarshal(document, &tree))
	return tree
}

func TestProofOfEveryBulletin(t *testing.T) { runOnSampleHistories(t, checkProofOfEveryBulletin) }

func checkProofOfEveryBulletin(t *testing.T, h *history) {
	t.Helper()
	for _, record := range h.listRecords(h.getFullManifest().Ranges) {
		sender, _ := h.FindMember(record.Sender)
		document := encodeJSON(h.buildProof(sender, record.Sequence))
		reformatted := requireValue(json.Marshal(decodeJSON(document), json.Deterministic(true)))
		for _, document := range [][]byte{document, reformatted} {
			verified, err := h.VerifyProof(document)
			if err != nil {
				t.Fatalf("%s:%d: %v", record.Sender, record.Sequence, err)
			}
			if verified.Record.Digest != record.Digest || len(verified.Witnesses) != h.GetQuorumSize() ||
				verified.Release.Latest <= record.Interval.Latest.Add(-h.Limits.StampWindow) {
				t.Errorf("verified proof is %+v, expected record %+v, a quorum of witnesses and a later release", verified, record)
			}
		}
	}
}

func TestBuildProofRefusesWrongChain(t *testing.T) {
	h := newSampleHistory()
	chain := h.getChain(1, 2)
	_, err := h.BuildProof(chain[:2], 2)
	checkErrorContains(t, err, "no certificate")
	_, err = h.BuildProof(chain, 3)
	checkErrorContains(t, err, "does not hold sequence 3")
	_, err = h.BuildProof(chain[1:], 2)
	checkErrorContains(t, err, "does not hold sequence 2")
}

// listAlterations returns copies of tree that differ from it in one value, by the path of that value.
func listAlterations(tree any) map[string]any {
	alterations := map[string]any{" (null)": nil}
	switch tree := tree.(type) {
	case float64:
		alterations[" (+1)"], alterations[" (-1)"], alterations[" (string)"] = tree+1, tree-1, fmt.Sprint(tree)
	case string:
		alterations[" (longer)"], alterations[" (digit)"] = tree+"0", alterLastDigit(tree)
		if upper := strings.ToUpper(tree); upper != tree {
			alterations[" (uppercase)"] = upper
		}
	case []any:
		for index, element := range tree {
			alterations[fmt.Sprintf("/%d (removed)", index)] = slices.Concat(tree[:index], tree[index+1:])
			alterations[fmt.Sprintf("/%d (repeated)", index)] = slices.Concat(tree[:index+1], tree[index:])
			for path, altered := range listAlterations(element) {
				alterations[fmt.Sprintf("/%d%s", index, path)] = slices.Concat(tree[:index], []any{altered}, tree[index+1:])
			}
		}
	case map[string]any:
		setMember := func(name string, value any) map[string]any {
			altered := maps.Clone(tree)
			altered[name] = value
			return altered
		}
		alterations["/note (added)"] = setMember("note", "unsigned")
		for name, value := range tree {
			removed := maps.Clone(tree)
			delete(removed, name)
			alterations["/"+name+" (removed)"] = removed
			for path, altered := range listAlterations(value) {
				alterations["/"+name+path] = setMember(name, altered)
			}
		}
	}
	return alterations
}

// alterLastDigit keeps the syntax of a time, a member name or a hexadecimal string.
func alterLastDigit(text string) string {
	index := strings.LastIndexAny(text, "0123456789")
	if index < 0 {
		return "x" + text
	}
	return text[:index] + string(text[index]^1) + text[index+1:]
}

// listAlteredDocuments returns every single alteration of each kind of document, with its expected verdict.
func listAlteredDocuments(h *history) (vectors []vector) {
	documents := []any{h.buildProof(0, 2), h.buildProof(0, 3), h.buildProof(0, 4), h.buildProof(1, 2), h.buildBatchEquivocation()}
	if h.IsTwoPhase() {
		documents = append(documents, decodeJSON(readVectorFile(twoPhaseVectorDirectory, "deadline.json")))
	} else {
		documents = append(documents, newReleaseHistory().buildProof(3, 1),
			decodeJSON(readVectorFile(version1Directory, "proof-text.json")))
	}
	for index, document := range documents {
		for path, altered := range listAlterations(decodeJSON(encodeJSON(document))) {
			verdict := "invalid"
			if path == " (null)" || path == "/format_version (removed)" {
				verdict = "unreadable"
			} else if strings.HasPrefix(path, "/format_version") && !isProofOfKnownVersion(altered) {
				verdict = "unknown_version"
			}
			vectors = append(vectors, vector{
				Description: fmt.Sprintf("document %d: %s", index, path), Verdict: verdict, data: encodeJSON(altered),
			})
		}
	}
	return vectors
}

func isProofOfKnownVersion(document any) bool {
	members, _ := document.(map[string]any)
	return members["format_version"] == 1.0 || members["format_version"] == 2.0 || members["format_version"] == 3.0
}

func TestEveryAlterationOfADocumentIsRejected(t *testing.T) {
	runOnSampleHistories(t, checkEveryAlterationOfADocumentIsRejected)
}

func checkEveryAlterationOfADocumentIsRejected(t *testing.T, h *history) {
	t.Helper()
	for _, altered := range listAlteredDocuments(h) {
		if err := verifyFile(h.Roster, altered.data); classifyError(err) != altered.Verdict {
			t.Errorf("%s: error is %v, expected the verdict %s", altered.Description, err, altered.Verdict)
		}
	}
}

func (h *history) buildBatchEquivocation() *evidence.EquivocationProof {
	return h.BuildEquivocationProof(evidence.Equivocation{
		First: h.signBatch(3, newTextContent("halt")), Second: h.signBatch(3, newTextContent("resume")),
	})
}

func FuzzVerifyDocument(f *testing.F) {
	h := newSampleHistory()
	isGenuine := map[string]bool{}
	for _, document := range []any{h.buildProof(0, 3), h.buildProof(0, 4), h.buildProof(1, 2), h.buildBatchEquivocation()} {
		normalized := encodeJSON(decodeJSON(encodeJSON(document)))
		isGenuine[string(normalized)] = true
		f.Add(bytes.ReplaceAll(normalized, []byte("  "), nil))
	}
	f.Fuzz(func(t *testing.T, document []byte) {
		if verifyFile(h.Roster, document) == nil && !isGenuine[string(encodeJSON(decodeJSON(document)))] {
			t.Errorf("verifier accepts the altered document %s", document)
		}
	})
}
