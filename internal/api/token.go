package api

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"strings"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/audit"
	"github.com/hillcrest-clearing/quorate/internal/keyfile"
	"github.com/hillcrest-clearing/quorate/internal/publish"
)

// tokenHash is the SHA-256 of a token. The time of a lookup by it reveals nothing about an accepted token.
type tokenHash = [sha256.Size]byte

// token is an accepted line of a token file. It is immutable.
type token struct {
	keyfile.Rights
	isReadOnly bool
	// fingerprint tells the tokens of one name apart. client.Name is Name, or else "#" and fingerprint.
	fingerprint string
	client      publish.Client
}

func newToken(hash tokenHash, rights keyfile.Rights, isReadOnly bool, log *audit.Log) *token {
	t := &token{Rights: rights, isReadOnly: isReadOnly, fingerprint: hex.EncodeToString(hash[:4])}
	t.client.Name = cmp.Or(t.Name, "#"+t.fingerprint)
	t.client.RecordSequences = func(first, last uint64) {
		log.AddEntry(t.labelEntry(audit.Entry{Event: audit.EventPublish, FirstSequence: first, LastSequence: last}))
	}
	return t
}

// labelEntry returns entry with the name and the fingerprint of t, which may be nil.
func (t *token) labelEntry(entry audit.Entry) audit.Entry {
	if t != nil {
		entry.Token, entry.Fingerprint = t.Name, t.fingerprint
	}
	return entry
}

func (t *token) describeRights() string {
	if t.isReadOnly {
		return strings.TrimSpace("read_token_file " + t.FormatAttributes())
	}
	return strings.TrimSpace("token_file " + t.FormatAttributes())
}

// acceptedTokens are the tokens that the token files currently grant a role.
type acceptedTokens struct {
	byHash map[tokenHash]*token
	// readOnly has the read tokens of all loads since both files were last valid. None of them may publish,
	// or a token of both files would gain that role when the read file becomes unreadable.
	readOnly map[tokenHash]bool
}

// tokenChecker fails closed: it accepts only the valid lines of the files as they are now,
// and so no token of a file that is missing, unreadable or not private.
type tokenChecker struct{ *reloader[acceptedTokens] }

func newTokenChecker(tokenFile, readTokenFile string, logger *slog.Logger, log *audit.Log) (*tokenChecker, error) {
	tokens, err := newReloader(logger, func(previous acceptedTokens) (acceptedTokens, error) {
		publishTokens, readTokens, err := keyfile.ReadNodeTokens(tokenFile, readTokenFile)
		next := acceptedTokens{byHash: map[tokenHash]*token{}, readOnly: map[tokenHash]bool{}}
		if err != nil {
			maps.Copy(next.readOnly, previous.readOnly)
		}
		for _, line := range readTokens {
			hash := sha256.Sum256([]byte(line.Secret))
			next.byHash[hash], next.readOnly[hash] = newToken(hash, line.Rights, true, log), true
		}
		for _, line := range publishTokens {
			if hash := sha256.Sum256([]byte(line.Secret)); !next.readOnly[hash] {
				next.byHash[hash] = newToken(hash, line.Rights, false, log)
			}
		}
		auditMissingTokens(log, audit.EventTokenRemoved, previous, next)
		auditMissingTokens(log, audit.EventTokenAdded, next, previous)
		return next, err
	})
	return &tokenChecker{tokens}, err
}

// auditMissingTokens logs event for each of tokens that others lacks, or has with other rights.
func auditMissingTokens(log *audit.Log, event string, tokens, others acceptedTokens) {
	for hash, current := range tokens.byHash {
		if other, rights := others.byHash[hash], current.describeRights(); other == nil || other.describeRights() != rights {
			log.AddEntry(current.labelEntry(audit.Entry{Event: event, Detail: rights}))
		}
	}
}

// authorizeRequest returns the token of request, or nil, and a problem unless that has the role required. It may be called
// again while the request is served, and then fails within reloadInterval of the token's revocation.
func (t *tokenChecker) authorizeRequest(request *http.Request, required role) (*token, error) {
	if required == rolePublic {
		return nil, nil
	}
	scheme, secret, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return nil, newProblem(client.CodeUnauthorized, "the request has no bearer token: "+
			"send the header Authorization: Bearer TOKEN, with a token of the node's token file")
	}
	hash := sha256.Sum256([]byte(strings.TrimSpace(secret)))
	tokens, _ := t.getValue(reloadInterval)
	if found := tokens.byHash[hash]; found != nil && found.checkRole(required) == nil {
		return found, nil
	}
	tokens, fileError := t.getValue(0) // A token is valid as soon as it is in the file.
	switch found := tokens.byHash[hash]; {
	case found != nil:
		return found, found.checkRole(required)
	case fileError != nil: // fileError names paths, so only the log and the status have it.
		return nil, newProblem(client.CodeUnauthorized, "the token is not accepted, and a token file of this node is invalid: "+
			"the node's log and `quorate node --check` name the cause")
	}
	return nil, newProblem(client.CodeUnauthorized, "the token is not in this node's token_file or read_token_file")
}

// admitOperation precedes a change of the group or of the time, whose request has arrived whole. It checks the token again, and
// logs the attempt with detail, since the change can outlast its request.
func (s *Server) admitOperation(request *http.Request, detail string) error {
	sender, err := s.tokens.authorizeRequest(request, roleOperate)
	if err != nil {
		return err
	}
	entry := audit.Entry{Event: audit.EventAttempt, Address: request.RemoteAddr, Request: describeRequest(request), Detail: detail}
	if sender.Name == "" {
		s.audit.AddEntry(sender.labelEntry(entry))
		return nil
	}
	return s.commitAuditEntry(request.Context(), sender, entry)
}

// commitAuditEntry returns a problem unless entry, which precedes a request of the named token sender, is synced.
func (s *Server) commitAuditEntry(ctx context.Context, sender *token, entry audit.Entry) error {
	if s.audit.CommitEntry(ctx, sender.labelEntry(entry)) != nil {
		// The error names paths, so only the status has it.
		return newProblem(client.CodeStorageUnavailable,
			"the node has not synced the audit line of token %s, so it has not accepted the request: see its status", sender.Name)
	}
	return nil
}

func describeRequest(request *http.Request) string {
	return fmt.Sprintf("%s %.200s", request.Method, request.URL.Path)
}

// auditRequest logs a request that its token does not permit, a write that has failed, and any request of roleOperate.
// err is the result of the request, and sender may be nil.
func (s *Server) auditRequest(endpoint *endpoint, request *http.Request, sender *token, err error) {
	if err == nil && endpoint.role != roleOperate {
		return
	}
	entry := audit.Entry{Event: audit.EventRequest, Address: request.RemoteAddr}
	if err != nil {
		problem := toProblem(err, client.CodeInternalError)
		if endpoint.method == http.MethodGet && problem.Status != http.StatusUnauthorized && problem.Status != http.StatusForbidden {
			return
		}
		entry.Event, entry.Code, entry.Detail = audit.EventRefusal, string(problem.Code), fmt.Sprintf("%.500s", problem.Detail)
	}
	entry.Request = describeRequest(request)
	s.audit.AddEntry(sender.labelEntry(entry))
}
