package evidence_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// epochHistory is an epoch in which each member has delivered two batches of one bulletin.
type epochHistory struct {
	*history
	epoch testroster.Epoch
}

func newEpochHistory(epoch testroster.Epoch, heads []evidence.Head) epochHistory {
	h := &history{Group: epoch.Group, heads: heads, now: startTime}
	for round := range 3 {
		var subjects []evidence.Entry
		for sender, head := range h.heads {
			if round == 0 {
				subjects = append(subjects, h.SignOpening(sender, 1, head))
			} else {
				subjects = append(subjects, h.signBatch(sender, newTextContent(fmt.Sprint("epoch ", h.Epoch))))
			}
		}
		h.deliverEntries(subjects...)
	}
	return epochHistory{history: h, epoch: epoch}
}

// newThreePhaseEpochHistory returns epoch 1 of an earlier release, with the roster of the released vectors.
func newThreePhaseEpochHistory() epochHistory {
	group := testroster.NewThreePhaseGroup(4)
	return newEpochHistory(testroster.Epoch{Group: group, File: group.NewRosterFile()}, make([]evidence.Head, 4))
}

func (e epochHistory) advanceEpoch(removed, renewed []string) epochHistory {
	successor := e.epoch.Adopt(e.epoch.NewSuccessor(removed, renewed), e.heads, e.now)
	return newEpochHistory(successor, successor.GetStartHeads())
}

func newEpochs() []epochHistory {
	return addTwoEpochs(newEpochHistory(testroster.NewFirstEpoch(4), make([]evidence.Head, 4)))
}

// addTwoEpochs removes node-0, replaces a key and adds a member in epoch 2, and adds node-0 again in epoch 3.
func addTwoEpochs(first epochHistory) []epochHistory {
	second := first.advanceEpoch([]string{"node-0"}, []string{"node-2", "elm"})
	return []epochHistory{first, second, second.advanceEpoch(nil, []string{"node-0"})}
}

// encodeLastProof returns the proof of the last member's last bulletin.
func (e epochHistory) encodeLastProof() []byte {
	last := e.deliveries[len(e.deliveries)-1]
	return encodeJSON(requireValue(e.epoch.File.BuildProof([]evidence.Delivery{last}, last.GetHead().LastSequence)))
}

// writeEpochExport exports all bulletins of epochs, after edit has changed the manifests.
func writeEpochExport(epochs []epochHistory, edit func([]evidence.ExportManifest)) []byte {
	manifests := make([]evidence.ExportManifest, len(epochs))
	for index, e := range epochs {
		for _, head := range e.heads {
			sequences := evidence.SequenceRange{First: head.LastSequence - 1, Last: head.LastSequence}
			manifests[index].Ranges = append(manifests[index].Ranges, sequences)
		}
	}
	edit(manifests)
	var output bytes.Buffer
	last := epochs[len(epochs)-1]
	writeDeliveries := func(index int, write func(evidence.Delivery) error) error {
		for _, delivery := range epochs[index].deliveries {
			requireSuccess(write(delivery))
		}
		return nil
	}
	requireSuccess(last.epoch.File.WriteExport(&output, manifests, last.NodeKeys[0], writeDeliveries))
	return output.Bytes()
}

func reparseRoster(file *evidence.RosterFile) *evidence.RosterFile {
	parsed := requireValue(evidence.ParseRosterFile(requireValue(file.Encode())))
	requireSuccess(parsed.Verify())
	return parsed
}

func verifyEvidence(trusted *evidence.RosterFile, data []byte) (err error) {
	if evidence.IsExport(data) {
		_, err = trusted.VerifyExport(bytes.NewReader(data), func(*evidence.Roster, *evidence.ExportedBulletin) error { return nil })
	} else if format, _ := evidence.ReadDocumentFormat(data); format == evidence.FormatEquivocation {
		_, _, err = trusted.VerifyEquivocationProof(data)
	} else {
		_, err = trusted.VerifyProof(data)
	}
	return err
}

// checkBothVerifiers requires that the second verifier agrees with this package on each of files.
func checkBothVerifiers(t *testing.T, trusted *evidence.RosterFile, files ...[]byte) {
	t.Helper()
	directory, index := t.TempDir(), vectorIndex{RosterDigest: trusted.Roster.GetDigest()}
	for number, data := range files {
		name := strconv.Itoa(number)
		index.Files = append(index.Files, vector{File: name, Description: name, Verdict: classifyError(verifyEvidence(trusted, data))})
		requireSuccess(os.WriteFile(filepath.Join(directory, name), data, 0o600))
	}
	rosterPath, indexPath := filepath.Join(directory, "roster.json"), filepath.Join(directory, "index.json")
	requireSuccess(os.WriteFile(rosterPath, requireValue(trusted.Encode()), 0o600))
	requireSuccess(os.WriteFile(indexPath, encodeJSON(index), 0o600))
	checkSecondVerifier(t, rosterPath, indexPath)
}

func TestRosterOfAnyEpochVerifiesEvidenceOfAllEpochs(t *testing.T) {
	t.Parallel()
	epochs := newEpochs()
	var files [][]byte
	for index, e := range epochs {
		files = append(files, e.encodeLastProof(), writeEpochExport(epochs[:index+1], func([]evidence.ExportManifest) {}))
	}
	for _, e := range epochs {
		trusted := reparseRoster(e.epoch.File)
		for number, data := range files {
			if err := verifyEvidence(trusted, data); err != nil {
				t.Errorf("file %d under the roster of epoch %d: %v", number, e.Epoch, err)
			}
		}
		checkBothVerifiers(t, trusted, files...)
	}
	proof := requireValue(epochs[0].VerifyProof(files[4]))
	if proof.Record.Sender != "node-0" || proof.Record.Sequence != 4 || proof.Roster.Epoch != 3 {
		t.Errorf("proof is of %+v in epoch %d, expected node-0 sequence 4 in epoch 3", proof.Record, proof.Roster.Epoch)
	}
	sequences := map[string][]uint64{}
	addBulletin := func(_ *evidence.Roster, bulletin *evidence.ExportedBulletin) error {
		sequences[bulletin.Sender] = append(sequences[bulletin.Sender], bulletin.Sequence)
		return nil
	}
	requireValue(epochs[0].epoch.File.VerifyExport(bytes.NewReader(files[5]), addBulletin))
	const expected = "map[elm:[1 2 3 4] node-0:[1 2 3 4] node-1:[1 2 3 4 5 6] node-2:[1 2 3 4 5 6] node-3:[1 2 3 4 5 6]]"
	if actual := fmt.Sprint(sequences); actual != expected {
		t.Errorf("sequences are %s, expected %s", actual, expected)
	}
}

func TestEvidenceOutsideTheChainIsInvalid(t *testing.T) {
	t.Parallel()
	epochs, keepManifests := newEpochs(), func([]evidence.ExportManifest) {}
	first, trusted := epochs[0], reparseRoster(epochs[1].epoch.File)
	// The keys of epoch 1 sign two more bulletins of each member after its closing.
	continued := newEpochHistory(first.epoch, slices.Clone(first.heads))
	restarted := newEpochHistory(epochs[1].epoch, make([]evidence.Head, 4))
	restarted.deliveries = restarted.deliveries[:len(restarted.deliveries)-1]
	earlierHeads := slices.Clone(first.heads)
	earlierHeads[3] = first.deliveries[7].GetHead()
	otherClosing := first.epoch.Adopt(epochs[1].epoch, earlierHeads, startTime)
	var files [][]byte
	for expected, data := range map[string][]byte{
		"which closed at its sequence 2":            continued.encodeLastProof(),
		"the group never delivered":                 writeEpochExport([]epochHistory{newForkedEpoch(first)}, keepManifests),
		"earlier epochs have its sequences up to 2": restarted.encodeLastProof(),
		"two successors":                            first.advanceEpoch(nil, []string{"fir"}).encodeLastProof(),
		"two different closings":                    newEpochHistory(otherClosing, otherClosing.GetStartHeads()).encodeLastProof(),
		"of another cluster": newEpochHistory(testroster.NewFirstEpoch(5), make([]evidence.Head, 5)).
			advanceEpoch(nil, nil).encodeLastProof(),
		"node-1 continues with sequence 3, expected 2": writeEpochExport(epochs, func(manifests []evidence.ExportManifest) {
			manifests[0].Ranges[1].Last = 1
		}),
		"invalid signature by the exporter": writeEpochExport(epochs, func(manifests []evidence.ExportManifest) {
			manifests[2].Exporter = 1
		}),
	} {
		checkErrorContains(t, verifyEvidence(trusted, data), expected)
		files = append(files, data)
	}
	checkBothVerifiers(t, trusted, files...)
}

// newForkedEpoch returns another history of e's epoch, which continues after e's heads.
func newForkedEpoch(e epochHistory) epochHistory {
	return newEpochHistory(e.epoch, slices.Clone(e.heads))
}

// visitAlterations calls visit with value after each single change: one string or number altered, or one element or member removed.
func visitAlterations(value any, visit func(altered any)) {
	switch value := value.(type) {
	case map[string]any:
		for name, member := range value {
			visitAlterations(member, func(altered any) { value[name] = altered; visit(value) })
			delete(value, name)
			visit(value)
			value[name] = member
		}
	case []any:
		for index, element := range value {
			visitAlterations(element, func(altered any) { value[index] = altered; visit(value) })
			value[index] = element
			visit(slices.Delete(slices.Clone(value), index, index+1))
		}
	case float64:
		visit(value + 1)
	case string:
		altered := []byte(value)
		if altered[len(altered)-2] == '1' {
			altered[len(altered)-2] = '2'
		} else {
			altered[len(altered)-2] = '1'
		}
		visit(string(altered))
	}
}

func TestEveryAlterationOfTheRostersInAProofIsInvalid(t *testing.T) {
	t.Parallel()
	epochs := newEpochs()
	var document map[string]any
	requireSuccess(json.Unmarshal(epochs[1].encodeLastProof(), &document))
	var files [][]byte
	visitAlterations(document["rosters"], func(altered any) {
		document["rosters"] = altered
		data := encodeJSON(document)
		if verdict := classifyError(verifyEvidence(epochs[0].epoch.File, data)); verdict != "invalid" {
			t.Errorf("verdict is %s for the rosters %s", verdict, encodeJSON(altered))
		}
		files = append(files, data)
	})
	checkBothVerifiers(t, epochs[0].epoch.File, files...)
}

func TestEveryAlterationOfAnExportOfTwoEpochsIsRefused(t *testing.T) {
	t.Parallel()
	epochs := newEpochs()[:2]
	export := writeEpochExport(epochs, func([]evidence.ExportManifest) {})
	files := [][]byte{append(slices.Clone(export), 0)}
	for offset := 0; offset < len(export); offset += 1 + min(offset/8, 997) {
		altered := slices.Clone(export)
		altered[offset] ^= 1
		files = append(files, altered, export[:offset])
	}
	for number, data := range files {
		if verifyEvidence(epochs[0].epoch.File, data) == nil {
			t.Errorf("alteration %d is valid", number)
		}
	}
	checkBothVerifiers(t, epochs[0].epoch.File, files...)
}

func TestSuccessorNeedsItsSignaturesAndItsPredecessor(t *testing.T) {
	t.Parallel()
	first := newThreePhaseEpochHistory().epoch
	for expected, edit := range map[string]func(*evidence.RosterFile){
		"": func(file *evidence.RosterFile) { file.Approvals[0] = nil },
		"2 members of epoch 1 approve it, expected at least 3: no approval of node-0, node-3": func(file *evidence.RosterFile) {
			file.Approvals[0], file.Approvals[3] = nil, nil
		},
		"no signature of node-2, elm":        func(file *evidence.RosterFile) { clear(file.Signatures) },
		"invalid signature for node-1":       func(file *evidence.RosterFile) { file.Approvals[1] = file.Approvals[0] },
		"wrong predecessor":                  func(file *evidence.RosterFile) { file.Predecessor = testroster.NewFirstEpoch(5).File },
		"expected 1 in a roster without":     func(file *evidence.RosterFile) { file.Predecessor, file.Approvals = nil, nil },
		"expected none because its entry is": func(file *evidence.RosterFile) { file.Signatures[0] = file.Approvals[1] },
	} {
		file := first.NewSuccessor([]string{"node-0"}, []string{"node-2", "elm"}).File
		edit(file)
		text := requireValue(file.Encode())
		err := parseAndVerifyRoster(string(text))
		if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
		rosterPath, proofPath := filepath.Join(t.TempDir(), "roster.json"), filepath.Join(version2Directory, "proof-text.json")
		requireSuccess(os.WriteFile(rosterPath, text, 0o600))
		if output, exitCode := runNode(t, "../verifier/verify.mjs", rosterPath, proofPath); (exitCode == 0) != (expected == "") {
			t.Errorf("%q: the second verifier's exit code is %d: %s", expected, exitCode, output)
		}
	}
	terms := first.NewSuccessor(nil, nil).RosterTerms
	terms.Members = terms.Members[:2]
	_, err := first.File.NewSuccessor(terms, []string{"a:1", "b:1"})
	checkErrorContains(t, err, "removes 2 members (node-2, node-3), limit is 1")
}

func TestParseCopySharesOnlyAnEqualRoster(t *testing.T) {
	epochs := newEpochs()
	for _, e := range epochs {
		file := reparseRoster(e.epoch.File)
		for _, other := range epochs {
			text := requireValue(other.epoch.File.Encode())
			copied := requireValue(file.ParseCopy(text))
			isShared := copied.Roster == file.Roster
			if isShared != (other.Epoch == e.Epoch) || !bytes.Equal(requireValue(copied.Encode()), text) {
				t.Errorf("epoch %d as a copy of epoch %d: isShared is %t, or the content differs", other.Epoch, e.Epoch, isShared)
			}
		}
	}
}
