package postgres

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/agent/postgres/sharing"
)

// raisedQuery names those of some sizes that a file has raised, where the agent's later line hides that from a reload.
const raisedQuery = `select array(select s.name from pg_settings s join pg_file_settings f on lower(f.name collate "C") = s.name
  where not pending_restart and f.sourcefile not like '%%/` + pgconf.AutoConf + `'
    and case when s.name = any ('{%s}') and f.setting ~ '^[1-9][0-9]{0,8}$' then f.setting::int > s.setting::int end)`

// PaddedSetting is larger than any file says, by MakeRoom. So the server's word that it waits for a restart means nothing.
const PaddedSetting = "max_replication_slots"

// Pending names the settings that wait for a restart, though the server does not know it. The agent writes its files only at a start.
func (s *Server) Pending(ctx context.Context) (names []string, err error) {
	text, err := os.ReadFile(s.ServerPath("postgresql.conf"))
	if err != nil {
		return nil, err
	}
	conn := pgnode.Session{Config: s.Login, Rescue: s.Rescue}
	defer conn.Close()
	err = conn.Row(ctx, fmt.Sprintf(raisedQuery, strings.Join(slices.Collect(maps.Keys(pgconf.Sizes)), ",")), &names)
	names = slices.DeleteFunc(names, func(name string) bool { return s.Opts.Settings[name] != "" })
	var slots string
	args, unasked := s.slots.MakeRoom(ctx, s.serverArgs())
	if err = cmp.Or(err, unasked, conn.Row(ctx, "show "+PaddedSetting, &slots)); err == nil {
		if atStart, known := strings.CutPrefix(args[len(args)-1], PaddedSetting+"="); known && atStart != slots {
			names = append(names, PaddedSetting)
		}
	}

	_, afterDefaults, _ := strings.Cut(string(text), "\ninclude_if_exists ")
	written, wanted := pgconf.Parse([]byte(afterDefaults)), pgconf.Parse([]byte(pgconf.Format(s.chosen())))
	for _, name := range sharing.Differences(written, wanted) {
		if !pgconf.IsReserved(name) && (pgconf.Sizes[name] == "" || wanted.Number(name) > written.Number(name)) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), err
}
