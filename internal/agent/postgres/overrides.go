package postgres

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

	"holdfast/internal/agent/loggate"
)

const autoConf = "postgresql.auto.conf"

// overrides is what ALTER SYSTEM has stored: by the lower-case name, the value as the file quotes it.
type overrides map[string]string

// storedName matches all that ALTER SYSTEM writes, which is more than the server reads back: see settingName.
var storedName = regexp.MustCompile(`^[\w.$[:^ascii:]]+$`)

// foldName lowers only the letters of ASCII, as the server does.
func foldName(name string) string {
	folded := []byte(name)
	for i, c := range folded {
		if 'A' <= c && c <= 'Z' {
			folded[i] += 'a' - 'A'
		}
	}
	return string(folded)
}

// commented matches a value and the start of a comment after it, as a hand or a tool may write.
var commented = regexp.MustCompile(`^('(?:[^'\\]|\\.|'')*'|[^\s'#]+)\s*#`)

func parseOverrides(text []byte) overrides {
	o := overrides{}
	for line := range strings.Lines(string(text)) {
		line = strings.TrimSpace(line)
		if end := strings.IndexAny(line, "= \t'"); end > 0 && storedName.MatchString(line[:end]) {
			value := strings.TrimLeft(line[end:], "= \t")
			if match := commented.FindStringSubmatch(value); match != nil {
				value = strings.TrimSpace(match[1])
			}
			o[foldName(line[:end])] = value
		}
	}
	return o
}

func (o overrides) text() (text []byte) {
	for _, name := range slices.Sorted(maps.Keys(o)) {
		text = fmt.Appendf(text, "%s = %s\n", name, o[name])
	}
	return text
}

// apply resets the settings that have no value.
func (o overrides) apply(changes overrides) {
	for name, value := range changes {
		if o[name] = value; value == "" {
			delete(o, name)
		}
	}
}

// number is zero for a setting that is missing.
func (o overrides) number(name string) uint64 {
	n, _ := strconv.ParseUint(strings.Trim(o[name], "'"), 10, 64)
	return n
}

// outranked is what agent.settings may have but ALTER SYSTEM may not, since that would outrank the agent's own files: see hba, role and firstSlotSettings.
var outranked = []string{"ssl_ca_file", "wal_receiver_status_interval", "wal_receiver_timeout", "sync_replication_slots"}

// reserved names those that the user may not set. With a name that it cannot read, the server would neither reload nor start.
func (o overrides) reserved() (names []string) {
	for name, value := range o {
		if isReserved(name) || isMinimal(name, plain(value)) || loggate.Amend(name, plain(value)) != plain(value) || slices.Contains(outranked, name) || !settingName.MatchString(name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func (s *Server) readOverrides() overrides {
	text, _ := os.ReadFile(s.dataPath(autoConf)) // it need not exist
	return parseOverrides(text)
}

// editOverrides is for a server that may not answer. It can still cross with ALTER SYSTEM, which alterSystem cannot.
func (s *Server) editOverrides(edit func(overrides)) error {
	s.overridesMu.Lock()
	defer s.overridesMu.Unlock()
	for next := s.dataPath(autoConf + ".next"); ; {
		before := s.readOverrides()
		after := maps.Clone(before)
		if edit(after); maps.Equal(before, after) {
			return removeIfExists(next)
		}
		if err := s.tools.write(next, append([]byte("# Written by ALTER SYSTEM, and by the agent.\n"), after.text()...)); err != nil {
			return err
		}
		if maps.Equal(before, s.readOverrides()) { // or else ALTER SYSTEM has run while that reached the disk
			return errors.Join(os.Rename(next, s.dataPath(autoConf)), syncDir(s.opts.DataDir))
		}
	}
}

func (s *Server) dropReservedOverrides() error {
	if len(s.readOverrides().reserved()) == 0 {
		return nil // without waiting for another edit to reach the disk
	}
	return s.editOverrides(func(o overrides) {
		names := o.reserved()
		s.opts.Log.Warn("undoing ALTER SYSTEM for settings that failover depends on", "settings", strings.Join(names, ", "))
		maps.DeleteFunc(o, func(name, _ string) bool { return slices.Contains(names, name) })
	})
}

// dropLowSizes removes the overrides with which a standby could not start.
func (s *Server) dropLowSizes(least map[string]uint64) error {
	return s.editOverrides(func(o overrides) {
		maps.DeleteFunc(o, func(name, _ string) bool { return o.number(name) < least[name] })
	})
}

// recordSizes puts the running server's sizes where a base backup takes them along.
// With PostgreSQL's defaults, the restored server would refuse to start.
func (s *Server) recordSizes(running map[string]uint64) error {
	stored, changes := s.readOverrides(), overrides{}
	for name, size := range running {
		if stored.number(name) < size {
			changes[name] = quote(strconv.FormatUint(size, 10))
		}
	}
	if len(changes) == 0 {
		return nil
	}
	return s.storeOverrides(changes) // the gate would hold ALTER SYSTEM for a bulletin, which waits for this
}

// databaseObjects are the settings whose values ALTER SYSTEM looks for in the catalog. The agent's database may lack them, or replay be short of them.
var databaseObjects = []string{"default_text_search_config", "default_table_access_method", "default_tablespace", "temp_tablespaces"}

const refusedSetting = "this server refuses a setting that the primary has"

// alterSystem resets the settings that have no value. One that this server refuses is left as it is.
func (s *Server) alterSystem(changes overrides) (refused []string, err error) {
	conn := session{config: s.admin}
	defer conn.close()
	stored := s.readOverrides()
	for name, value := range changes {
		if stored[name] == value {
			continue
		}
		if value != "" && slices.Contains(databaseObjects, name) {
			if err := s.editOverrides(func(o overrides) { o[name] = value }); err != nil {
				return nil, err
			}
			continue
		}
		action := "default"
		if value != "" {
			action = arguments(name, value)
		}
		ctx, cancel := context.WithTimeout(context.Background(), dropPatience)
		// Before PostgreSQL 17, a custom setting must be known to the session.
		err := conn.exec(ctx, fmt.Sprintf("select set_config(%[1]s, '', false) where current_setting(%[1]s, true) is null", literal(name)))
		if err == nil {
			err = conn.exec(ctx, "alter system set "+identifier(name)+" to "+action)
		}
		cancel()
		if _, answered := errors.AsType[*pgconn.PgError](err); answered && conn.conn != nil {
			s.opts.Log.Warn(refusedSetting, "setting", name, "error", err)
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
	value = plain(value)
	elements := listElement.FindAllString(value, -1)
	if !quotedList.MatchString(name) || elements == nil {
		return literal(value)
	}
	for i, element := range elements {
		if name == "search_path" && element[0] != '"' {
			element = foldName(element)
		}
		elements[i] = literal(unquote(element))
	}
	return strings.Join(elements, ", ")
}

var escape = regexp.MustCompile(`''|\\[0-7]{1,3}|\\.`)

// plain undoes the file's quoting of a value.
func plain(value string) string {
	if len(value) < 2 || value[0] != '\'' {
		return value
	}
	return escape.ReplaceAllStringFunc(value[1:len(value)-1], func(match string) string {
		if code, err := strconv.ParseUint(match[1:], 8, 16); err == nil {
			return string([]byte{byte(code)})
		}
		if i := strings.IndexByte("bfnrt", match[1]); i >= 0 {
			return "\b\f\n\r\t"[i : i+1]
		}
		return match[1:]
	})
}

// unquote is for a listElement.
func unquote(element string) string {
	if len(element) < 2 || element[0] != '"' {
		return element
	}
	return strings.ReplaceAll(element[1:len(element)-1], `""`, `"`)
}
