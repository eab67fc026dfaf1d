package postgres

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"

	"holdfast/internal/agent/loggate"
)

// startServer runs the server below a gate on its log.
func (s *Server) startServer(ctx context.Context, args []string) error {
	for _, name := range loggate.Settings {
		value, known, err := s.settingAtStart(ctx, name, args)
		if err != nil {
			return err
		}
		if amended := loggate.Amend(name, value); known && amended != value {
			s.opts.Log.Warn("overriding a server setting until the next start, since it would let a cancelled commit be shown too early", "setting", name, "from", value, "to", amended)
			args = append(args, "-c", name+"="+amended)
		}
	}
	gate, err := loggate.Prepare(s.tools.command(context.Background(), "postgres", args...))
	if err != nil {
		return err
	}
	defer gate.Close()
	gate.Restamp(s.restampCommand(), s.opts.DataDir)
	if s.opts.Carry != nil {
		gate.HoldAlterSystem()
	}
	if err := errors.Join(removeIfExists(s.dataPath(loggate.Proposed)), s.clearBar()); err != nil { // its statement has ended with the last server
		return err
	}
	return s.process.StartBelow(gate.Cmd, func() (int, error) { return gate.Postmaster(ctx) })
}

// settingAtStart is the value that a server with those arguments would have. It is not known if the start will fail, with the reason in its log.
func (s *Server) settingAtStart(ctx context.Context, name string, args []string) (value string, known bool, err error) {
	output, err := s.tools.command(ctx, "postgres", append([]string{"-C", name}, args...)...).Output()
	if exit, ended := errors.AsType[*exec.ExitError](err); ended && exit.Exited() {
		return "", false, nil
	} else if err != nil {
		return "", false, fmt.Errorf("read %s: %w", name, err)
	}
	return strings.TrimSpace(string(output)), true, nil
}

// Ungated says why the server has no working gate on its log, or returns "".
func (s *Server) Ungated() string {
	lack := loggate.Tend(s.process.PID())
	s.lacksGate.Store(new(lack != ""))
	return lack
}

// LacksGate is the last word of Ungated, which each Status asks.
func (s *Server) LacksGate() bool {
	if lacks := s.lacksGate.Load(); lacks != nil {
		return *lacks
	}
	return s.Ungated() != ""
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
	conn := session{config: s.admin, rescue: s.rescue}
	defer conn.close()
	err = conn.row(ctx, strings.ReplaceAll(loggingQuery, "$1", literal("{"+strings.Join(loggate.Settings, ",")+"}")), &settings)
	for _, v := range settings {
		if amended := loggate.Amend(v.Name, v.Value); amended != v.Value {
			faults = append(faults, fmt.Sprintf("%s has %s = %s, which keeps lines from holdfast-gate, so a commit can be shown before the standbys have it; set it to %s", v.Owner, v.Name, v.Value, amended))
		}
	}
	return faults, err
}
