package postgres

import (
	"context"
	"errors"
	"fmt"
	"regexp"

	"holdfast/internal/agent/postgres/pgnode"
)

// errEnded is a server that ended while it was starting.
var errEnded = errors.New("the server ended as it started")

// badDataMessage matches the last words of a server that could not read or replay its data.
var badDataMessage = regexp.MustCompile(`startup process|control file|pg_control|not a valid data directory|could not open directory "(pg_|base|global)`)

// notDataMessage matches the causes that end replay although the data is sound.
var notDataMessage = regexp.MustCompile(`No space left|quota exceeded|Read-only file system|out of memory|Too many open files|insufficient parameter|signal 9|` +
	`Permission denied|Create this directory for the tablespace|replication slot .* exists, but|too many replication slots`)

// clientMessage matches what a plain log says on a client's behalf, which may quote anybody's words.
var clientMessage = regexp.MustCompile(`(?m)^(client: |\t).*$`)

// plainLog is a log that the agent can find and read.
var plainLog = []string{
	"-c", "logging_collector=off", "-c", "log_destination=stderr", "-c", "lc_messages=C",
	"-c", "log_min_messages=warning", "-c", "log_error_verbosity=default", "-c", "log_line_prefix=%qclient: ",
}

// whyEnded has the server fail again with a plain log, since only its words say whether the data is to blame.
func (s *Server) whyEnded(ctx context.Context, source string) error {
	offset := s.Process.LogSize()
	err := s.Process.Stop(ctx)
	if err == nil {
		err = s.launchWith(ctx, source, plainLog)
	}
	if !errors.Is(err, errEnded) {
		return errors.Join(errEnded, err, s.Process.Stop(ctx))
	}
	if log := clientMessage.ReplaceAll(s.Process.LogSince(offset), nil); badDataMessage.Match(log) && !notDataMessage.Match(log) {
		return fmt.Errorf("%w: %w", pgnode.ErrBadData, s.Process.Ended(offset))
	}
	return s.Process.Ended(offset)
}
