package api

import (
	"crypto/sha256"
	"crypto/subtle"
	"log/slog"
	"net/http"
	"slices"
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

func hashTokens(tokens []string) (hashes tokenHashes) {
	for _, token := range tokens {
		hashes = append(hashes, sha256.Sum256([]byte(token)))
	}
	return hashes
}

// acceptedTokens are the tokens that the token files currently grant a role.
type acceptedTokens struct {
	publish, read tokenHashes
	// readOnly has the read tokens of all loads since both files were last valid. None of them is in publish,
	// or a token of both files would gain that role when the read file becomes unreadable.
	readOnly tokenHashes
}

// tokenChecker fails closed: it accepts only the valid lines of the files as they are now,
// and so no token of a file that is missing, unreadable or not private.
type tokenChecker struct{ *reloader[acceptedTokens] }

func newTokenChecker(tokenFile, readTokenFile string, logger *slog.Logger) (*tokenChecker, error) {
	tokens, err := newReloader(logger, func(previous acceptedTokens) (acceptedTokens, error) {
		publishTokens, readTokens, err := keyfile.ReadNodeTokens(tokenFile, readTokenFile)
		next := acceptedTokens{publish: hashTokens(publishTokens), read: hashTokens(readTokens), readOnly: hashTokens(readTokens)}
		if err != nil {
			for _, hash := range previous.readOnly {
				if !next.read.containsHash(&hash) {
					next.readOnly = append(next.readOnly, hash)
				}
			}
			next.publish = slices.DeleteFunc(next.publish, func(hash [sha256.Size]byte) bool { return next.readOnly.containsHash(&hash) })
		}
		return next, err
	})
	return &tokenChecker{tokens}, err
}

// authorizeRequest returns a problem unless the token of request has the role required. It may be called
// again while the request is served, and then fails within reloadInterval of the token's revocation.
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
	granted, fileError := t.findRole(&hash, reloadInterval)
	if granted < required {
		granted, fileError = t.findRole(&hash, 0) // A token is valid as soon as it is in the file.
	}
	switch {
	case granted == rolePublic && fileError != nil: // fileError names paths, so only the log and the status have it.
		return newProblem(client.CodeUnauthorized, "the token is not accepted, and a token file of this node is invalid: "+
			"the node's log and `quorate node --check` name the cause")
	case granted == rolePublic:
		return newProblem(client.CodeUnauthorized, "the token is not in this node's token_file or read_token_file")
	case granted < required:
		return newProblem(client.CodeForbidden, "the token is read-only: publish with a token of this node's token_file")
	}
	return nil
}

// findRole also returns the error of the token files, if any.
func (t *tokenChecker) findRole(hash *[sha256.Size]byte, maxAge time.Duration) (role, error) {
	switch tokens, err := t.getValue(maxAge); {
	case tokens.publish.containsHash(hash):
		return rolePublish, err
	case tokens.read.containsHash(hash):
		return roleRead, err
	default:
		return rolePublic, err
	}
}
