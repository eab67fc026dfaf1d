package observe

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"regexp"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/logicalslot"
	"holdfast/internal/shared/wait"
)

// Patroni opens a new primary to consumers before its agent can judge the slots. So a standby that has copies of slots allows no output
// plugin, which does not keep a copy from being advanced. That is a setting, and so holds whether or not the agent runs.
// The agent takes it back once the unsafe slots are gone, and a standby follows.
//
// A primary that has started again and that no standby follows is treated alike. Another node may yet take over from where it had shut down, and keep the slots.

const (
	pluginSetting = "output_plugin_libraries"
	// noPlugin is no library's name. If ALTER SYSTEM had given the setting a value, an underscore and that value in hex follow.
	noPlugin = "holdfast_judges_the_slots_first"

	// pluginsQuery gives null where nothing is decoded, and in a minor release without the setting.
	pluginsQuery = `select case when ` + logicalslot.Possible + ` then current_setting('` + pluginSetting + `', true) end, pg_is_in_recovery(),
  exists (select from pg_replication_slots s where to_jsonb(s) @> '{"synced": true}'),
  exists (select from pg_stat_get_wal_senders() w, pg_stat_get_activity(w.pid) a where a.datid is null)`
	storedPlugins = `select (select setting from pg_file_settings where name = '` + pluginSetting + `' and sourcefile like '%/postgresql.auto.conf' order by seqno desc limit 1)`
	endConsumers  = `select pg_terminate_backend(active_pid) from pg_replication_slots join pg_stat_get_wal_senders() on pid = active_pid where slot_name::text = any ($1::text[])`
)

// listItem matches one of a list of files, as ALTER SYSTEM stores it.
var listItem = regexp.MustCompile(`"(?:[^"]|"")*"|[^\s,]+`)

// pluginBar orders the changes of that setting.
type pluginBar struct {
	mu     sync.Mutex
	lifted context.Context // the server's life in which it has served
}

// barPlugins keeps consumers from beginning where they could miss commits.
func (a *Agent) barPlugins(ctx context.Context) {
	for logged := ""; wait.Sleep(ctx, retryInterval) == nil; {
		if err := a.tendPlugins(ctx); err != nil && ctx.Err() == nil {
			if err.Error() != logged {
				a.log.Warn("cannot keep direct consumers from logical slots that are yet to be judged", "error", err)
			}
			logged = err.Error()
			wait.Sleep(ctx, patroniInterval)
		}
	}
}

func (a *Agent) tendPlugins(ctx context.Context) error {
	a.plugins.mu.Lock()
	defer a.plugins.mu.Unlock()
	seen, config := a.server.latest.Load(), a.dynamic.Load()
	if !seen.Up {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lookLimit) // a cancel would close the lookout's connection
	defer cancel()
	var allowed *string
	var standby, synced, followed bool
	if err := a.server.row(ctx, pluginsQuery, &allowed, &standby, &synced, &followed); err != nil || allowed == nil {
		return nil //nolint:nilerr // the next look reports it
	}
	barred, permanent := strings.HasPrefix(*allowed, noPlugin), config.permanentSlots()
	wanted := barred
	switch {
	case !standby && a.plugins.lifted == seen.life:
		wanted = false
	case !standby:
		wanted = barred || len(permanent) > 0 && !followed
	case config != nil:
		wanted = len(permanent) > 0 || synced
	}
	if wanted == barred {
		return nil
	}
	return a.setPluginBar(ctx, wanted, permanent)
}

// allowPlugins comes before the epoch opens, so that no consumer meets the bar through a proxy. The application does not wait for a second try.
func (r *reign) allowPlugins() {
	r.plugins.mu.Lock()
	r.plugins.lifted = r.server.life
	r.plugins.mu.Unlock()
	_ = r.tendPlugins(r.ctx) // barPlugins reports it
}

// setPluginBar returns once the server has been told to read its settings.
func (a *Agent) setPluginBar(ctx context.Context, bar bool, slots []string) error {
	conn, err := pgx.ConnectConfig(ctx, a.server.admin())
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	var stored *string
	if err := conn.QueryRow(ctx, storedPlugins).Scan(&stored); err != nil {
		return err
	}
	for _, sql := range []string{pluginChange(stored, bar), "select pg_reload_conf()"} {
		if _, err := conn.Exec(ctx, sql); err != nil {
			return err
		}
	}
	if bar {
		_, err = conn.Exec(ctx, endConsumers, slots)
	}
	return err
}

// pluginChange returns the statement, if one is needed. stored is what ALTER SYSTEM has last set.
func pluginChange(stored *string, bar bool) string {
	const set = "alter system set " + pluginSetting + " = "
	switch isBar := stored != nil && strings.HasPrefix(*stored, noPlugin); {
	case isBar == bar:
		return ""
	case bar && stored == nil:
		return set + noPlugin
	case bar:
		return fmt.Sprintf("%s'%s_%x'", set, noPlugin, *stored)
	case *stored == noPlugin:
		return set + "default"
	}
	own, _ := hex.DecodeString(strings.TrimPrefix(*stored, noPlugin+"_")) // see above
	var names []string
	for _, name := range listItem.FindAllString(string(own), -1) {
		if strings.HasPrefix(name, `"`) && len(name) > 1 {
			name = strings.ReplaceAll(name[1:len(name)-1], `""`, `"`)
		}
		names = append(names, "E'"+strings.NewReplacer(`\`, `\\`, `'`, `''`).Replace(name)+"'")
	}
	return set + cmp.Or(strings.Join(names, ", "), "''")
}
