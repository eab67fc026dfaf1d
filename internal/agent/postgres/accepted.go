package postgres

import (
	"context"
	"errors"
	"os"
	"strings"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
)

// A server ignores a whole reload if any of its files has a line that it cannot parse, or a name that it
// does not know. A slip in the user's postgresql.conf would so keep a standby from ever detaching. The agent
// keeps what that file last said while it was sound, and has the server read that until it is sound again.

const acceptedFile = "accepted.conf"

// fileError describes such an error. A value that is wrong, or needs a restart, spoils only itself.
const fileError = `case when not bool_or(applied) then min(format('%s, line %s: %s', sourcefile, sourceline, error)) filter (where error is not null) else '' end`

// filesQuery also lists the settings that are neither in the agent's files, which are in $1, nor ALTER SYSTEM's.
const filesQuery = `select ` + fileError + `, bool_or(error is not null and not users),
  array_agg(name order by seqno) filter (where users and name is not null), array_agg(setting order by seqno) filter (where users and name is not null)
from pg_file_settings, lateral (select not starts_with(sourcefile, $1) and sourcefile not like '%/` + pgconf.AutoConf + `' as users) whose`

func (s *Server) usersInclude() string {
	return "include_if_exists " + pgconf.Quote(s.DataPath("postgresql.conf")) + "\n"
}

const acceptedInclude = "include_if_exists '" + acceptedFile + "'\n"

// include makes the server's main file name one of those two in place of the other.
func (s *Server) include(wanted, other string) error {
	s.roleMu.Lock()
	defer s.roleMu.Unlock()
	text, err := os.ReadFile(s.ServerPath("postgresql.conf"))
	if err != nil || !strings.Contains(string(text), other) {
		return err
	}
	return s.Tools.WriteQuickly(s.ServerPath("postgresql.conf"), strings.Replace(string(text), other, wanted, 1))
}

func (s *Server) bypassed() bool {
	text, _ := os.ReadFile(s.ServerPath("postgresql.conf")) // a running server has one
	return strings.Contains(string(text), acceptedInclude)
}

// enforce has the server take on a role.
func (s *Server) enforce(ctx context.Context, r role) error {
	var fault string
	if err := s.ops.Row(ctx, "select "+fileError+" from pg_file_settings", &fault); err != nil {
		return err
	}
	if fault != "" && pgnode.Exists(s.ServerPath(acceptedFile)) {
		s.Opts.Log.Warn("the server gets its last sound settings until this error is corrected", "error", fault)
		if err := s.include(acceptedInclude, s.usersInclude()); err != nil {
			return err
		}
	}
	return errors.Join(s.Sharing.DropReservedOverrides(), s.writeRole(r), s.Reload())
}

// readmitSettings goes back to the user's file, once that is sound.
func (s *Server) readmitSettings(ctx context.Context) error {
	if !s.bypassed() {
		return nil
	}
	if s.Tools.Command(ctx, "postgres", "-C", "port", "-D", s.Opts.DataDir).Run() != nil {
		return nil //nolint:nilerr // it is not sound yet
	}
	return errors.Join(s.include(s.usersInclude(), acceptedInclude), s.Reload())
}

// acceptSettings notes what the user's files say. It fails on an error that enforce could not get around.
func (s *Server) acceptSettings(ctx context.Context, conn *pgnode.Session) error {
	var fault string
	var elsewhere bool
	var names, values []string
	bypassed := s.bypassed()
	if err := conn.Use(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		return conn.QueryRow(ctx, filesQuery, s.ServerPath("")+"/").Scan(&fault, &elsewhere, &names, &values)
	}); err != nil {
		return err
	}
	switch {
	case fault != "" && (elsewhere || !pgnode.Exists(s.ServerPath(acceptedFile))):
		return errors.New(fault)
	case fault != "" || bypassed || s.bypassed():
		return nil
	}
	var text strings.Builder
	for i, name := range names {
		text.WriteString(pgconf.Format(map[string]string{name: values[i]}))
	}
	if old, err := os.ReadFile(s.ServerPath(acceptedFile)); err == nil && string(old) == text.String() {
		return nil
	}
	return s.Tools.WriteQuickly(s.ServerPath(acceptedFile), text.String())
}
