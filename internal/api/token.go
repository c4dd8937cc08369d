package api

import (
	"crypto/sha256"
	"crypto/subtle"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/keyfile"
)

// role is what a request may do. Each role includes the lower ones.
type role int

const (
	rolePublic role = iota
	roleRead
	rolePublish
)

// tokenHashes hold the SHA-256 of each token, so that comparisons do not reveal a token's length.
type tokenHashes [][sha256.Size]byte

// containsHash takes the same time for every value of hash.
func (t tokenHashes) containsHash(hash *[sha256.Size]byte) bool {
	isFound := 0
	for index := range t {
		isFound |= subtle.ConstantTimeCompare(t[index][:], hash[:])
	}
	return isFound == 1
}

type tokenChecker struct {
	publishTokens, readTokens *reloader[tokenHashes]
}

func newTokenChecker(tokenFile, readTokenFile string, logger *slog.Logger) (*tokenChecker, error) {
	publishTokens, err := newReloader("token_file", logger, func() (tokenHashes, error) { return readTokenHashes(tokenFile) })
	if err != nil {
		return nil, err
	}
	readTokens, err := newReloader("read_token_file", logger, func() (tokenHashes, error) {
		if readTokenFile == "" {
			return nil, nil
		}
		return readTokenHashes(readTokenFile)
	})
	return &tokenChecker{publishTokens: publishTokens, readTokens: readTokens}, err
}

func readTokenHashes(path string) (hashes tokenHashes, err error) {
	tokens, err := keyfile.ReadPrivateTokens(path)
	for _, token := range tokens {
		hashes = append(hashes, sha256.Sum256([]byte(token)))
	}
	return hashes, err
}

// authorizeRequest returns a problem unless the token of request has the role required.
func (t *tokenChecker) authorizeRequest(request *http.Request, required role) error {
	if required == rolePublic {
		return nil
	}
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return newProblem(client.CodeUnauthorized, "the request has no bearer token: "+
			"send the header Authorization: Bearer TOKEN, with a line of the node's token file")
	}
	hash := sha256.Sum256([]byte(strings.TrimSpace(token)))
	granted := t.findRole(&hash, reloadInterval)
	if granted < required {
		granted = t.findRole(&hash, 0) // A token is valid as soon as it is in the file.
	}
	switch {
	case granted == rolePublic:
		return newProblem(client.CodeUnauthorized, "the token is not in this node's token_file or read_token_file")
	case granted < required:
		return newProblem(client.CodeForbidden, "the token is read-only: publish with a token of this node's token_file")
	}
	return nil
}

func (t *tokenChecker) findRole(hash *[sha256.Size]byte, maxAge time.Duration) role {
	switch {
	case t.publishTokens.getValue(maxAge).containsHash(hash):
		return rolePublish
	case t.readTokens.getValue(maxAge).containsHash(hash):
		return roleRead
	}
	return rolePublic
}
