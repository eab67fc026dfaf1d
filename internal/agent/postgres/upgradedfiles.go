package postgres

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"regexp"
	"strings"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/pgconf"
)

// pg_upgrade leaves the old settings files behind, and the new ones have what initdb chose for its host, such as
// the time zone. So an upgraded database is adopted only with the old files, or if those set nothing and the new ones can be made to do likewise.

const usersConf = "postgresql.conf"

// filesWithSettings names those of the data directory that have any of the operator's, or had by that note.
// Nodes may differ in that, and a commit at each failover could stand in the way of the replays.
func (s *Server) filesWithSettings(note string) (files []string) {
	for _, file := range []string{usersConf, pgconf.AutoConf} {
		text, _ := os.ReadFile(s.DataPath(file)) // it need not exist
		set := pgconf.Parse(text)
		maps.DeleteFunc(set, func(name, _ string) bool {
			return file == pgconf.AutoConf && (pgconf.Sizes[name] != "" || pgconf.IsReserved(name))
		})
		if len(set) > 0 || strings.Contains(note, file) {
			files = append(files, file)
		}
	}
	return files
}

// keepFormerSettings takes the old cluster's note, which names its filesWithSettings.
func (s *Server) keepFormerSettings(ctx context.Context, note string) error {
	plain, fresh, err := s.withoutInitdbSettings(ctx)
	if err != nil {
		return err
	}
	lastStart, _ := os.ReadFile(s.DataPath(lastStartFile)) // without it, nothing is assumed
	// Once it has run with initdb's settings, they may be the ones that its applications know. Every primary records its sizes.
	untouched, copied := strings.Contains(string(lastStart), `"-b"`), s.Sharing.ReadOverrides().Number("max_wal_senders") > 0
	if fresh && (strings.Contains(note, usersConf) || !untouched) || strings.Contains(note, pgconf.AutoConf) && !copied {
		return fmt.Errorf("%s comes from a cluster whose settings it lacks; copy %s and %s from the old data directory into it", s.Opts.DataDir, usersConf, pgconf.AutoConf)
	}
	if !fresh {
		return nil
	}
	s.Opts.Log.Info("taking initdb's settings and trust rules out of the upgraded database's files, since its cluster had none")
	rules, err := os.ReadFile(s.DataPath("pg_hba.conf"))
	if err != nil {
		return err
	}
	rules = trustedHost.ReplaceAll(trustedSocket.ReplaceAll(rules, []byte("${1}peer")), []byte("${1}scram-sha-256"))
	return errors.Join(s.Tools.Write(s.DataPath("pg_hba.conf"), rules), s.Tools.Write(s.DataPath(usersConf), []byte(plain)))
}

var (
	trustedSocket = regexp.MustCompile(`(?m)^(local\s.*\s)trust$`)
	trustedHost   = regexp.MustCompile(`(?m)^(host\s.*\s)trust$`)
	samplePath    = regexp.MustCompile(`(?m)^POSTGRESQL_CONF_SAMPLE=(.*)$`)
	initdbSetting = regexp.MustCompile(`^(max_connections|autovacuum_worker_slots|shared_buffers|dynamic_shared_memory_type|m(in|ax)_wal_size|` +
		`(log_)?timezone|datestyle|lc_\w+|default_text_search_config) = `)
)

// withoutInitdbSettings returns the data directory's file less those, and whether it had any: that is, from this release's initdb.
func (s *Server) withoutInitdbSettings(ctx context.Context) (text string, had bool, err error) {
	output, err := engine.Output(s.Tools.Command(ctx, "initdb", "--show", "-D", s.Opts.DataDir))
	path := samplePath.FindSubmatch(output)
	if path == nil {
		return "", false, errors.Join(errors.New("initdb does not say where its sample of the settings is"), err)
	}
	sample, err := os.ReadFile(string(path[1]))
	own, _ := os.ReadFile(s.DataPath(usersConf)) // it need not exist
	model, lines, alike := strings.Split(string(sample), "\n"), strings.Split(string(own), "\n"), 0
	for i, line := range lines[:min(len(lines), len(model)-1)] {
		if line == model[i] {
			alike++
		} else if initdbSetting.MatchString(line) {
			lines[i], had = "#"+line, true
		}
	}
	return strings.Join(lines, "\n"), had && alike > len(model)*3/4, err
}
