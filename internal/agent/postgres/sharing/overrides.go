package sharing

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
)

func (k *Keeper) ReadOverrides() pgconf.Values {
	text, _ := os.ReadFile(k.DataPath(pgconf.AutoConf)) // it need not exist
	return pgconf.Parse(text)
}

// EditOverrides is for a server that may not answer. It can still cross with ALTER SYSTEM, which alterSystem cannot.
func (k *Keeper) EditOverrides(edit func(pgconf.Values)) error {
	k.overridesMu.Lock()
	defer k.overridesMu.Unlock()
	for next := k.DataPath(pgconf.AutoConf + ".next"); ; {
		before := k.ReadOverrides()
		after := maps.Clone(before)
		if edit(after); maps.Equal(before, after) {
			return pgnode.RemoveIfExists(next)
		}
		if err := k.Tools.Write(next, append([]byte("# Written by ALTER SYSTEM, and by the agent.\n"), after.Text()...)); err != nil {
			return err
		}
		if maps.Equal(before, k.ReadOverrides()) { // or else ALTER SYSTEM has run while that reached the disk
			return errors.Join(os.Rename(next, k.DataPath(pgconf.AutoConf)), pgnode.SyncDir(k.Opts.DataDir))
		}
	}
}

func (k *Keeper) DropReservedOverrides() error {
	if len(k.ReadOverrides().Reserved()) == 0 {
		return nil // without waiting for another edit to reach the disk
	}
	return k.EditOverrides(func(o pgconf.Values) {
		names := o.Reserved()
		k.Opts.Log.Warn("undoing ALTER SYSTEM for settings that failover depends on", "settings", strings.Join(names, ", "))
		maps.DeleteFunc(o, func(name, _ string) bool { return slices.Contains(names, name) })
	})
}

// DropLowSizes removes the overrides with which a standby could not start.
func (k *Keeper) DropLowSizes(least map[string]uint64) error {
	return k.EditOverrides(func(o pgconf.Values) {
		maps.DeleteFunc(o, func(name, _ string) bool { return o.Number(name) < least[name] })
	})
}

// recordSizes puts the running server's sizes where a base backup takes them along.
// With PostgreSQL's defaults, the restored server would refuse to start.
func (k *Keeper) recordSizes(running map[string]uint64) error {
	stored, changes := k.ReadOverrides(), pgconf.Values{}
	for name, size := range running {
		if stored.Number(name) < size {
			changes[name] = pgconf.Quote(strconv.FormatUint(size, 10))
		}
	}
	if len(changes) == 0 {
		return nil
	}
	return k.storeOverrides(changes) // the gate would hold ALTER SYSTEM for a bulletin, which waits for this
}

// databaseObjects are the settings whose values ALTER SYSTEM looks for in the catalog. The agent's database may lack them, or replay be short of them.
var databaseObjects = []string{"default_text_search_config", "default_table_access_method", "default_tablespace", "temp_tablespaces"}

const refusedSetting = "this server refuses a setting that the primary has"

// alterSystem resets the settings that have no value. One that this server refuses is left as it is.
func (k *Keeper) alterSystem(changes pgconf.Values) (refused []string, err error) {
	conn := pgnode.Session{Config: k.Login}
	defer conn.Close()
	stored := k.ReadOverrides()
	for name, value := range changes {
		if stored[name] == value {
			continue
		}
		if value != "" && slices.Contains(databaseObjects, name) {
			if err := k.EditOverrides(func(o pgconf.Values) { o[name] = value }); err != nil {
				return nil, err
			}
			continue
		}
		action := "default"
		if value != "" {
			action = arguments(name, value)
		}
		ctx, cancel := context.WithTimeout(context.Background(), pgnode.Patience)
		// Before PostgreSQL 17, a custom setting must be known to the session.
		err := conn.Exec(ctx, fmt.Sprintf("select set_config(%[1]s, '', false) where current_setting(%[1]s, true) is null", pgconf.Literal(name)))
		if err == nil {
			err = conn.Exec(ctx, "alter system set "+identifier(name)+" to "+action)
		}
		cancel()
		if _, answered := errors.AsType[*pgconn.PgError](err); answered && conn.Conn != nil {
			k.Opts.Log.Warn(refusedSetting, "setting", name, "error", err)
			refused = append(refused, name)
		} else if err != nil {
			return nil, err
		}
	}
	slices.Sort(refused)
	return refused, nil
}

func identifier(setting string) string { return `"` + strings.ReplaceAll(setting, ".", `"."`) + `"` }

var (
	// quotedList matches the settings whose elements ALTER SYSTEM takes one by one, and quotes.
	quotedList  = regexp.MustCompile(`^(search_path|temp_tablespaces|\w+_libraries)$`)
	listElement = regexp.MustCompile(`"(?:[^"]|"")*"|[^\s,]+`)
)

// arguments turns a value of the file back into what ALTER SYSTEM was given.
func arguments(name, value string) string {
	value = pgconf.Plain(value)
	elements := listElement.FindAllString(value, -1)
	if !quotedList.MatchString(name) || elements == nil {
		return pgconf.Literal(value)
	}
	for i, element := range elements {
		if name == "search_path" && element[0] != '"' {
			element = pgconf.FoldName(element)
		}
		elements[i] = pgconf.Literal(unquote(element))
	}
	return strings.Join(elements, ", ")
}

// unquote is for a listElement.
func unquote(element string) string {
	if len(element) < 2 || element[0] != '"' {
		return element
	}
	return strings.ReplaceAll(element[1:len(element)-1], `""`, `"`)
}
