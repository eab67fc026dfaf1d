package postgres

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"holdfast/internal/agent/loggate"
	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
)

// Debian keeps a server's settings outside its data directory, where no standby or backup would get them. Among them is what initdb
// chose for the host, such as the time zone. An adoption copies them into the data directory's postgresql.conf, but for those that are the agent's or the node's own.

const (
	// ownConfNote is the postgresql.conf of a database that an agent has created.
	ownConfNote      = "# The agent writes the server's settings. Add your own under [agent.settings] in its file.\n"
	outerConfHeading = "\n# The agent took these from the settings file that the database had before its adoption.\n"

	// The bytes of a file need not be text in the database's encoding.
	outerConfQuery = `select coalesce(json_agg(json_build_object('Name', encode(convert_to(name, getdatabaseencoding()), 'base64'),
    'Value', encode(convert_to(setting, getdatabaseencoding()), 'base64')) order by seqno), '[]')
  from pg_file_settings where sourcefile <> current_setting('config_file') and sourcefile not like '%/` + pgconf.AutoConf + `'`
)

var (
	confArgument = regexp.MustCompile(`^.* "(?:-c|--)?config[_-]file=([^"]+)"`)
	dirArgument  = regexp.MustCompile(`^.* "-D(?:" ")?([^"]+)"`)
)

// outerConf names the file that the server's last command line had in place of the data directory's, if any.
func (s *Server) outerConf(hasOwn bool) (path string) {
	if !s.ranOutside() {
		return ""
	}
	line, _ := os.ReadFile(s.DataPath(lastStartFile)) // it has just been read
	if match := confArgument.FindSubmatch(line); match != nil {
		path = string(match[1])
	} else if match := dirArgument.FindSubmatch(line); match != nil && !hasOwn {
		path = filepath.Join(string(match[1]), usersConf)
	}
	outer, err := os.Stat(path)
	if own, _ := os.Stat(s.DataPath(usersConf)); os.SameFile(own, outer) || hasOwn && (err != nil || !filepath.IsAbs(path)) {
		return ""
	}
	return path
}

// hasOriginalBeside reports whether the server last ran on another data directory, which is still there.
func (s *Server) hasOriginalBeside() bool {
	line, _ := os.ReadFile(s.DataPath(lastStartFile)) // it need not exist
	match := dirArgument.FindSubmatch(line)
	if match == nil || !filepath.IsAbs(string(match[1])) {
		return false
	}
	original, err := os.Stat(filepath.Join(string(match[1]), controlFile))
	own, _ := os.Stat(s.DataPath(controlFile)) // it has been read
	return err == nil && !os.SameFile(original, own)
}

func (s *Server) takeOverOuterConf(ctx context.Context) error {
	text, _ := os.ReadFile(s.DataPath(usersConf)) // it need not exist
	outer := s.outerConf(len(text) > 0)
	if outer == "" || bytes.Contains(text, []byte(outerConfHeading)) {
		return nil
	}
	if !filepath.IsAbs(outer) || !pgnode.Exists(outer) {
		return fmt.Errorf("%s last ran with the settings in %s, which cannot be found; put those that its applications know, such as timezone and default_text_search_config, in %s",
			s.Opts.DataDir, outer, s.DataPath(usersConf))
	}
	path := s.ServerPath("outer.conf")
	if err := s.Tools.WriteQuickly(path, "include "+pgconf.Quote(outer)+"\n"+pgconf.Format(s.Opts.Settings)); err != nil {
		return err
	}
	answers, err := s.askAloneWith(ctx, []string{"-c", "config_file=" + path, "-c", "lc_messages=C"}, outerConfQuery)
	if err != nil {
		return err
	}
	var settings []struct{ Name, Value []byte }
	if err := json.Unmarshal([]byte(answers[0]), &settings); err != nil {
		return err
	}
	had := pgconf.Values{}
	for _, setting := range settings {
		had[pgconf.FoldName(string(setting.Name))] = pgconf.Quote(string(setting.Value))
	}
	taken := maps.Clone(had).Shared()
	maps.DeleteFunc(taken, func(name, _ string) bool { return slices.Contains(loggate.Settings, name) })
	maps.DeleteFunc(had, func(name, _ string) bool { return taken[name] != "" })
	s.Opts.Log.Info("copying the settings into the data directory", "from", outer, "except", slices.Sorted(maps.Keys(had)))
	return s.Tools.Write(s.DataPath(usersConf), slices.Concat(text, []byte(outerConfHeading), taken.Text()))
}

// checkBackupsConf refuses a backup of such a server, which does not name the file, unless the operator has seen to the settings.
func (s *Server) checkBackupsConf() error {
	if pgnode.Exists(s.DataPath(usersConf)) || pgnode.Exists(s.DataPath(formatFile)) || s.Opts.Settings["timezone"] != "" {
		return nil
	}
	return fmt.Errorf("the backup in %s has no %s, as in Debian's layout, so its time zone, its archive and the like would change; "+
		"put the settings that it had in agent.settings, timezone among them, or in %s, and the rules of its pg_hba.conf in proxy.hba_file", s.Opts.DataDir, usersConf, s.DataPath(usersConf))
}

// keepStockDefaults has an outside database keep PostgreSQL's own defaults, where the agent's differ and bear on answers.
// They go first in its file, so that whatever sets them outranks them.
func (s *Server) keepStockDefaults() error {
	text, _ := os.ReadFile(s.DataPath(usersConf)) // without it, nothing is known
	upgraded := s.asked.note != "" || s.skipMark(recoverySignal) != nil
	if len(text) == 0 || upgraded || pgnode.Exists(s.DataPath(formatFile)) || bytes.Contains(text, []byte(ownConfNote)) {
		return nil
	}
	stock, set := map[string]string{"timezone": "GMT", "default_text_search_config": "pg_catalog.simple"}, pgconf.Parse(text)
	if maps.DeleteFunc(stock, func(name, _ string) bool { return set[name] != "" }); len(stock) == 0 {
		return nil
	}
	const heading = "# The agent has added these defaults of PostgreSQL's, since its own differ.\n"
	return s.Tools.Write(s.DataPath(usersConf), append([]byte(heading+pgconf.Format(stock)+"\n"), text...))
}
