package keyfile_test

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/keyfile"
)

// buildLimitedFile returns the text of a file with firstSecret, and a token "desk" that has limits.
func buildLimitedFile(t *testing.T) string {
	t.Helper()
	path := writeFile(t, firstSecret)
	rights := keyfile.Rights{Name: "desk", PublishTopics: []string{"equities."}, ReadTopics: []string{"equities."}, IDPrefix: "equities-"}
	if _, err := keyfile.AddToken(path, &rights, ""); err != nil {
		t.Fatal(err)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func TestWrappedOrTruncatedLineGrantsNothing(t *testing.T) {
	text := buildLimitedFile(t)
	lineStart := strings.LastIndex(text[:len(text)-1], "\n") + 1
	variants := []string{strings.Replace(text, " read-topic=", " read-\ntopic=", 1)}
	for end := lineStart + 1; end < len(text); end++ {
		if variants = append(variants, text[:end]); text[end] == ' ' {
			variants = append(variants, text[:end]+"\n"+text[end:], text[:end]+"\r\n# more\r\n"+text[end+1:])
		}
	}
	for _, variant := range variants {
		path := writeFile(t, variant)
		if tokens, _, err := keyfile.ReadNodeTokens(path, ""); err == nil || len(tokens) != 1 || tokens[0].Secret != firstSecret {
			t.Errorf("%q gives the tokens %v and the error %v, expected an error and only the first token", variant, tokens, err)
		}
		if _, err := keyfile.PruneTokens(path, ""); err == nil {
			t.Errorf("an edit of %q succeeds, expected an error", variant)
		}
	}
}

func TestEarlierFileWithoutAFinalLineBreakKeepsItsRights(t *testing.T) {
	tokens, _, err := keyfile.ReadNodeTokens(writeFile(t, firstSecret+"=\n"+secondSecret+" name=desk rate=5"), "")
	if err != nil || len(tokens) != 2 || tokens[1].Rate != 5 {
		t.Errorf("tokens are %v with the error %v, expected two, of which the second has rate 5", tokens, err)
	}
}

func TestEveryKindOfLineBreakKeepsTheLimits(t *testing.T) {
	for _, terminator := range []string{"\n", "\r\n", "\r"} {
		tokens, _, err := keyfile.ReadNodeTokens(writeFile(t, strings.ReplaceAll(buildLimitedFile(t), "\n", terminator)), "")
		if err != nil || len(tokens) != 2 || tokens[1].IDPrefix != "equities-" {
			t.Errorf("%q gives the tokens %v and the error %v, expected two, the second with its id prefix", terminator, tokens, err)
		}
	}
}

func TestReplacementOfADeletedTokenNeedsItsLimits(t *testing.T) {
	text := buildLimitedFile(t)
	path := writeFile(t, text[:strings.LastIndex(text[:len(text)-1], "\n")+1])
	rights := keyfile.Rights{Name: "desk", ReadTopics: []string{"equities."}}
	if _, err := keyfile.AddToken(path, &rights, ""); err == nil || !strings.Contains(err.Error(), `["publish-topic" "id-prefix"]`) {
		t.Errorf("error is %v, expected one that names the missing limits", err)
	}
	rights.PublishTopics, rights.IDPrefix = rights.ReadTopics, "equities-"
	if _, err := keyfile.AddToken(path, &rights, ""); err != nil {
		t.Error(err)
	}
}

func TestConcurrentEditsAllTakeEffect(t *testing.T) {
	const editCount = 16
	path := writeFile(t, firstSecret+"\n"+secondSecret+"\n")
	var edits sync.WaitGroup
	for index := range editCount {
		edits.Go(func() {
			_, err := keyfile.AddToken(path, &keyfile.Rights{Name: fmt.Sprint("desk-", index)}, "")
			if err == nil && index == editCount/2 {
				_, err = keyfile.PruneTokens(path, "")
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	edits.Wait()
	if tokens, _, err := keyfile.ReadNodeTokens(path, ""); err != nil || len(tokens) != editCount+1 || tokens[1].Name == "" {
		t.Errorf("tokens are %v with the error %v, expected the first and %d named ones", tokens, err, editCount)
	}
}
