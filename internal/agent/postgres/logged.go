package postgres

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"holdfast/internal/agent/loggate"
	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
)

// startServer runs the server below a gate on its log.
func (s *Server) startServer(ctx context.Context, args []string) error {
	for _, name := range loggate.Settings {
		value, known, err := s.SettingAtStart(ctx, name, args)
		if err != nil {
			return err
		}
		if amended := loggate.Amend(name, value); known && amended != value {
			s.Opts.Log.Warn("overriding a server setting until the next start, since it would let a cancelled commit be shown too early", "setting", name, "from", value, "to", amended)
			args = append(args, "-c", name+"="+amended)
		}
	}
	gate, err := loggate.Prepare(s.Tools.Command(context.Background(), "postgres", args...))
	if err != nil {
		return err
	}
	defer gate.Close()
	gate.Restamp(s.restampCommand(), s.Opts.DataDir)
	if s.Opts.Carry != nil {
		gate.HoldAlterSystem()
	}
	if err := errors.Join(pgnode.RemoveIfExists(s.DataPath(loggate.Proposed)), s.Sharing.ClearBar()); err != nil { // its statement has ended with the last server
		return err
	}
	return s.Process.StartBelow(gate.Cmd, func() (int, error) { return gate.Postmaster(ctx) })
}

// loggingQuery lists the values that sessions begin with, and whose they are.
const loggingQuery = `select json_agg(s) from (
  select name, setting as value, 'the server' as owner from pg_settings where name = any ($1)
  union all select split_part(entry, '=', 1), split_part(entry, '=', 2), concat_ws(' in ', 'the role ' || nullif(setrole, 0)::regrole, 'the database ' || datname, case when setrole = 0 and setdatabase = 0 then 'all roles' end)
    from pg_db_role_setting left join pg_database d on d.oid = setdatabase, unnest(setconfig) entry) s where name = any ($1)`

// Silenced describes the settings that keep lines from the gate. A reload or a default can bring those in.
func (s *Server) Silenced(ctx context.Context) (faults []string, err error) {
	if s.Ungated() != "" { // then they make no difference, and the next start sets them
		return nil, nil
	}
	var settings []struct{ Name, Value, Owner string }
	conn := pgnode.Session{Config: s.Login, Rescue: s.Rescue}
	defer conn.Close()
	err = conn.Row(ctx, strings.ReplaceAll(loggingQuery, "$1", pgconf.Literal("{"+strings.Join(loggate.Settings, ",")+"}")), &settings)
	for _, v := range settings {
		if amended := loggate.Amend(v.Name, v.Value); amended != v.Value {
			faults = append(faults, fmt.Sprintf("%s has %s = %s, which keeps lines from holdfast-gate, so a commit can be shown before the standbys have it; set it to %s", v.Owner, v.Name, v.Value, amended))
		}
	}
	return faults, err
}
