package pgservices

import (
	"context"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/probe"
)

// settingsQuery hashes the settings that $1 names, and those that any session could set. Only the
// files name a custom one, but they may have been edited since they were loaded, so its value is not taken from there.
// Reading them makes a custom setting that was not there, with an empty value.
const settingsQuery = `select name, hashtextextended(value, 0) from (
  select name, case when name like '%.%' then nullif(current_setting(name, true), '') else value end
  from (` + serverQuery + `) server (name, custom, privileged, value)
  where name = any($1) or (custom or not privileged) and (name not like '%.%' or name in (select lower(name) from pg_file_settings))) settings (name, value)
where value is not null`

// Settings implements server.Configurable.
func (s *Services) Settings(ctx context.Context) (control.ServerSettings, error) {
	all := control.ServerSettings{}
	var name string
	var hash int64
	rows, _ := s.general.Query(ctx, settingsQuery, probe.StoringSettings) // the rows carry the error
	_, err := pgx.ForEachRow(rows, []any{&name, &hash}, func() error {
		all[name] = hash
		return nil
	})
	return all, err
}
