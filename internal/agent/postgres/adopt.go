package postgres

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/archiver"
	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/agent/postgres/sharing"
	"holdfast/internal/agent/postgres/subscription"
	"holdfast/internal/shared/cluster"
)

// inspectData reports whether there is a database, and adopts one if told to.
func (s *Server) inspectData(ctx context.Context) (bool, error) {
	version, err := os.ReadFile(s.DataPath("PG_VERSION"))
	if errors.Is(err, os.ErrNotExist) {
		return false, s.prepareDirs()
	}
	if err != nil {
		return false, err
	}
	if err := s.Tools.CheckRelease(s.Opts.DataDir, version); err != nil {
		return false, err
	}
	text, err := os.ReadFile(s.DataPath(formatFile))
	if format, _ := strconv.Atoi(strings.TrimSpace(string(text))); format > dataFormat {
		return false, fmt.Errorf("%s has format %d, which needs a newer holdfast", s.Opts.DataDir, format)
	}
	if err := s.resumeSkip(); err != nil {
		return false, err
	}
	if pgnode.Exists(s.DataPath(restoringFile)) && !s.isBackup() {
		return true, s.finishRestore(ctx)
	}
	// A backup of one cluster, which is to found another, has the file too.
	if errors.Is(err, os.ErrNotExist) || pgnode.Exists(s.DataPath(recoverySignal)) || s.mayAdopt() && s.isSeed(ctx) {
		return true, s.adopt(ctx)
	}
	if err == nil && s.isBackup() { // in a cluster that has opened, it is only an old disk
		var record cluster.Record
		if record, err = s.Opts.Record(ctx); err == nil && record.Epoch == 0 {
			err = s.adoptBackup(ctx)
		}
	}
	return true, err
}

func (s *Server) adopt(ctx context.Context) error {
	if s.isBackup() {
		return s.adoptBackup(ctx)
	}
	if !s.mayAdopt() {
		return fmt.Errorf("%s holds a database that Holdfast did not create; set adopt = true to take it over, or empty it", s.Opts.DataDir)
	}
	if err := s.checkFounding(ctx); err != nil {
		return err
	}
	control, err := s.checkFinished(ctx)
	if err != nil {
		return err
	}
	if state := control["Database cluster state"]; state != "shut down" || pgnode.Exists(s.DataPath(pgnode.StandbySignal)) {
		return fmt.Errorf("only a primary that was stopped cleanly can be adopted, and %s is %q", s.Opts.DataDir, state)
	}
	s.Opts.Log.Info("adopting the existing database", "data_dir", s.Opts.DataDir)
	if err := s.takeOverOuterConf(ctx); err != nil {
		return err
	}
	if err := s.checkCommandLine(ctx); err != nil {
		return err
	}
	if err := s.checkCatalogs(ctx); err != nil {
		return err
	}
	if err := s.takeOverUpgraded(ctx, control); err != nil {
		return err
	}
	if s.asked.note == "" { // an upgraded cluster's rules are in force already
		if err := s.checkOldRules(ctx); err != nil {
			return err
		}
	}
	if err := s.keepStockDefaults(); err != nil {
		return err
	}
	if s.isBackup() {
		return s.adoptBackup(ctx)
	}
	wasRun := pgnode.Exists(s.DataPath(formatFile)) || s.asked.note != ""
	return s.takeOver(ctx, wasRun && (!s.isOwn() || !s.isAdopted()))
}

// takeOver is the last step of an adoption.
func (s *Server) takeOver(ctx context.Context, isCopy bool) error {
	record, err := s.Opts.Record(ctx)
	if err == nil && record.Epoch == 0 { // or else a cluster of one takes its own database back
		err = s.settleHeritage(ctx, isCopy)
	}
	if err == nil && record.Epoch == 0 && !isCopy && s.hasOriginalBeside() {
		err = s.checkOrder(ctx)
	}
	if isCopy && !s.isTrial() {
		err = errors.Join(err, s.checkTimeline(ctx))
	}
	if err != nil {
		return err
	}
	if err := s.noteAdoption(ctx, isCopy); err != nil {
		return err
	}
	return s.install(ctx)
}

// The kinds of adopted database.
const (
	originalKind = "original" // no cluster has been founded on it, as far as it shows
	copyKind     = "copy"
	upgradedKind = "upgraded" // see leaveFormerTimelines
)

// noteAdoption keeps for the founding the database's kind and its own restore_command, which its first start removes.
func (s *Server) noteAdoption(ctx context.Context, isCopy bool) error {
	if !isCopy {
		return s.Tools.Write(s.ServerPath("adoption"), []byte(originalKind))
	}
	kind := copyKind
	if s.skipMark(restoringFile) != nil {
		kind = upgradedKind
	}
	args, err := s.privateArgs(ctx)
	if err != nil {
		return err
	}
	restore, _, err := s.SettingAtStart(ctx, pgconf.RestoreCommand, args)
	if err != nil {
		return err
	}
	return s.Tools.Write(s.ServerPath("adoption"), []byte(kind+"\n"+restore))
}

func (s *Server) readAdoption() (kind, restore string) {
	text, _ := os.ReadFile(s.ServerPath("adoption")) // most nodes have had none
	kind, restore, _ = strings.Cut(string(text), "\n")
	return kind, restore
}

// adoptedKind is empty once the database has been promoted.
func (s *Server) adoptedKind() (kind string) {
	if s.isAdopted() {
		kind, _ = s.readAdoption()
	}
	return kind
}

// checkFounding keeps a database from being adopted beside the cluster's own, whose commits it may lack.
func (s *Server) checkFounding(ctx context.Context) error {
	record, err := s.Opts.Record(ctx)
	own := pgnode.Exists(s.DataPath(formatFile)) && !s.isBackup()
	if err == nil && record.Epoch > 0 && (!own || !mayFound(record)) {
		err = s.errFounded("cannot be adopted, since the cluster has a database already")
	}
	return err
}

// privateArgs returns the arguments for a server that nobody can connect to. It has the operator's settings,
// and room for whatever the control file says that the database may hold.
func (s *Server) privateArgs(ctx context.Context) ([]string, error) {
	control, err := s.ControlData(ctx)
	if err != nil {
		return nil, err
	}
	// Debian keeps these in /etc, and a restored backup needs them.
	for name, text := range map[string]string{usersConf: "", "pg_ident.conf": "", "pg_hba.conf": "local all all peer\nhost all all samehost scram-sha-256\n"} {
		if pgnode.Exists(s.DataPath(name)) {
			continue
		}
		if err := s.Tools.Write(s.DataPath(name), []byte(text)); err != nil {
			return nil, err
		}
	}
	path := s.ServerPath("single.conf")
	if err := s.Tools.WriteQuickly(path, s.usersInclude()+pgconf.Format(s.Opts.Settings)); err != nil {
		return nil, err
	}
	level := "replica"
	if control["wal_level setting"] == "logical" {
		level = "logical"
	}
	args := []string{"-D", s.Opts.DataDir}
	for _, setting := range []string{
		"config_file=" + path, "data_directory=" + s.Opts.DataDir,
		"exit_on_error=on", "log_min_error_statement=panic", "log_statement=none", "password_encryption=scram-sha-256",
		"wal_level=" + level, "max_prepared_transactions=" + control[pgconf.Sizes["max_prepared_transactions"]],
		"synchronous_standby_names=", "default_transaction_read_only=off",
	} {
		args = append(args, "-c", setting)
	}
	const timestamps = "track_commit_timestamp"
	if _, chosen := s.Opts.Settings[timestamps]; chosen || control[timestamps+" setting"] != "on" {
		return args, nil
	}
	value, err := engine.Output(s.Tools.Command(ctx, "postgres", append([]string{"-C", timestamps}, args...)...))
	if err == nil && !slices.Contains(strings.Fields(string(value)), "on") {
		err = fmt.Errorf("%s has commit timestamps, which would be erased; set %s in agent.settings, to on or off", s.Opts.DataDir, timestamps)
	}
	return args, err
}

// runAlone runs statements in a stopped primary, and returns what the server prints.
func (s *Server) runAlone(ctx context.Context, statements ...string) ([]byte, error) {
	return s.runAloneIn(ctx, "postgres", nil, statements)
}

func (s *Server) runAloneIn(ctx context.Context, database string, moreArgs, statements []string) ([]byte, error) {
	args, err := s.privateArgs(ctx)
	if err != nil {
		return nil, err
	}
	// That module would keep the statements' texts, some of which have passwords, for every monitoring role.
	cmd := s.Tools.Command(ctx, "postgres", slices.Concat([]string{"--single", "-c", "pg_stat_statements.track=none"}, args, moreArgs, []string{"--", database})...)
	cmd.Stdin = strings.NewReader(strings.Join(statements, "\n") + "\n")
	return engine.Output(cmd)
}

var aloneAnswer = regexp.MustCompile(`\banswer = "x([0-9a-f]*)"`)

// askAlone is runAlone for queries of one value each. Null is empty.
func (s *Server) askAlone(ctx context.Context, queries ...string) ([]string, error) {
	return s.askAloneWith(ctx, nil, queries...)
}

func (s *Server) askAloneWith(ctx context.Context, moreArgs []string, queries ...string) ([]string, error) {
	return s.askAloneIn(ctx, "postgres", moreArgs, queries...)
}

func (s *Server) askAloneIn(ctx context.Context, database string, moreArgs []string, queries ...string) (answers []string, err error) {
	statements := []string{"set search_path = pg_catalog"}
	for _, query := range queries {
		statements = append(statements, "select concat('x', encode(convert_to(("+strings.ReplaceAll(query, "\n", " ")+")::text, 'UTF8'), 'hex')) as answer")
	}
	output, err := s.runAloneIn(ctx, database, moreArgs, statements)
	for _, match := range aloneAnswer.FindAllSubmatch(output, -1) {
		text, _ := hex.DecodeString(string(match[1])) // the server has encoded it
		answers = append(answers, string(text))
	}
	if err == nil && len(answers) != len(queries) {
		err = fmt.Errorf("the server has answered %d of %d questions", len(answers), len(queries))
	}
	return answers, err
}

// install gives a stopped primary the agent's role, without letting anyone connect.
func (s *Server) install(ctx context.Context, statements ...string) error {
	verifier, err := quickVerifier(s.Opts.AgentPassword)
	if err != nil {
		return err
	}
	statements = append(statements,
		"DO $$BEGIN IF to_regrole('"+engine.AgentRole+"') IS NULL THEN CREATE ROLE "+engine.AgentRole+"; END IF; END$$",
		"ALTER ROLE "+engine.AgentRole+" SUPERUSER LOGIN REPLICATION PASSWORD "+pgconf.Literal(verifier),
		anchor, subscription.RaiseSubscriptions)
	if _, err := s.runAlone(ctx, statements...); err != nil {
		return err
	}
	if err := s.shelveAdopted(ctx); err != nil {
		return err
	}
	if err := errors.Join(s.Tools.Write(s.adoptedPath(), nil), s.noteOwned()); err != nil {
		return err
	}
	// The overrides that it has now are the cluster's, whatever an earlier primary shared.
	if err := errors.Join(pgnode.RemoveIfExists(s.ServerPath(sharing.SharedFile)), pgnode.RemoveIfExists(s.DataPath(sharing.BaseFile)), s.forgetLogStamp()); err != nil {
		return err
	}
	return errors.Join(pgnode.RemoveIfExists(s.DataPath(lastStartFile), s.DataPath(archiver.ArchiversFile), s.DataPath(originFile), s.DataPath(archiver.HoleFile)), s.Tools.Write(s.DataPath(archiver.MarkFile), archiver.MarkText(cluster.Position{})),
		s.Tools.Write(s.DataPath(formatFile), []byte(strconv.Itoa(dataFormat)+"\n")))
}

// adoptedPath exists from an adoption until the promotion. Meanwhile no other node can have a copy of that database.
func (s *Server) adoptedPath() string { return s.ServerPath("adopted") }

// isAdopted is false once the operator has emptied the data directory.
func (s *Server) isAdopted() bool {
	return pgnode.Exists(s.adoptedPath()) && pgnode.Exists(s.DataPath(formatFile)) && !pgnode.Exists(s.unfinishedPath())
}

// keepAdopted comes before the server takes another's log or files, which can only be those of another cluster.
func (s *Server) keepAdopted() error {
	if s.isAdopted() {
		return s.errFounded("has just been adopted, but another cluster is running")
	}
	return nil
}

func (s *Server) endAdoption() error {
	if !pgnode.Exists(s.adoptedPath()) {
		return nil
	}
	return errors.Join(os.Remove(s.adoptedPath()), pgnode.SyncDir(s.ServerPath("")))
}
