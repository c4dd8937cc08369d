package keyfile_test

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/keyfile"
)

const firstSecret, secondSecret = "first-token-of-tests", "second-token-of-tests"

func TestRightsSurviveTheFileAndAReplacement(t *testing.T) {
	path := writeFile(t, firstSecret)
	rights := keyfile.Rights{
		Name: "desk", PublishTopics: []string{"a b/#é", "100%"}, ReadTopics: []string{"=\n"}, IDPrefix: "d+", Rate: 7,
		Expires: time.Date(2200, 1, 2, 3, 4, 5, 0, time.UTC),
	}
	for _, added := range []keyfile.Rights{rights, {Name: "desk"}} {
		if _, err := keyfile.AddToken(path, &added, ""); err != nil {
			t.Fatal(err)
		}
	}
	tokens, _, err := keyfile.ReadNodeTokens(path, "")
	if err != nil || len(tokens) != 3 || tokens[0].Secret != firstSecret ||
		!reflect.DeepEqual(tokens[1].Rights, rights) || !reflect.DeepEqual(tokens[2].Rights, rights) {
		t.Errorf("tokens are %+v with error %v, expected the first one and two with %+v", tokens, err, rights)
	}
}

func TestTokenWithInvalidRightsIsRefused(t *testing.T) {
	for _, attributes := range []string{
		"rate=1", "name=a rate=0", "name=a read-topic=", "name=a read-topic=%", "name=a read-topics=x", "name=a name=b", "name=%23a",
		"name=a expires=tomorrow", secondSecret, "name=a\n" + firstSecret, "name=a rate=x\n" + firstSecret,
	} {
		tokens, _, err := keyfile.ReadNodeTokens(writeFile(t, secondSecret+"\n"+firstSecret+" "+attributes), "")
		if err == nil || strings.Contains(err.Error(), "token-of-tests") || len(tokens) != 1 || tokens[0].Secret != secondSecret {
			t.Errorf("%q gives the tokens %v and error %v, expected only the other token, and an error without one",
				attributes, tokens, err)
		}
	}
}
