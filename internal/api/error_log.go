package api

import (
	"context"
	"log"
	"log/slog"
	"regexp"
)

// abandonedHandshakePattern matches what net/http logs for a client that leaves without a TLS error, as a TCP health check does.
var abandonedHandshakePattern = regexp.MustCompile(`^http: TLS handshake error from .*: (EOF|connection reset by peer)$`)

type serverErrorHandler struct{ slog.Handler }

func (h serverErrorHandler) Handle(ctx context.Context, record slog.Record) error {
	if abandonedHandshakePattern.MatchString(record.Message) {
		return nil
	}
	return h.Handler.Handle(ctx, record)
}

// newErrorLog returns http.Server.ErrorLog.
func newErrorLog(logger *slog.Logger) *log.Logger {
	return slog.NewLogLogger(serverErrorHandler{logger.Handler()}, slog.LevelWarn)
}
