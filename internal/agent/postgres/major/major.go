// Package major takes a node's database to a later major release of PostgreSQL.
//
// All is done to a copy, so no server ever runs on the old files, and a rehearsal differs only in where the copy comes from.
// See journal/major-upgrade.md.
package major

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres"
	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/control/pgservices"
)

// Upgrade is one node's.
type Upgrade struct {
	node     engine.Options // with the old programs
	old, new pgnode.Tools
	oldBin   string
	newBin   string
	progress io.Writer
	accepted []string // see loss

	work string // beside the data directory, so that a rename brings the result there
}

// New checks what can be without a server.
func New(node engine.Options, newBin string, accepted []string, progress io.Writer) (u *Upgrade, err error) {
	text, err := os.ReadFile(filepath.Join(node.DataDir, "PG_VERSION"))
	if err != nil {
		return nil, fmt.Errorf("this node has no database: %w", err)
	}
	release := strings.TrimSpace(string(text))
	node.BinDir = cmp.Or(node.BinDir, "/usr/lib/postgresql/"+release+"/bin")
	u = &Upgrade{node: node, oldBin: node.BinDir, newBin: newBin, accepted: accepted, progress: progress, work: node.DataDir + workSuffix}
	if u.old, err = pgnode.FindTools(node); err != nil {
		return nil, err
	}
	if u.new, err = pgnode.FindTools(u.optionsFor(node.DataDir)); err != nil {
		return nil, err
	}
	switch tablespaces, _ := filepath.Glob(filepath.Join(node.DataDir, "pg_tblspc", "[0-9]*")); {
	case strconv.Itoa(u.old.Version) != release:
		return nil, fmt.Errorf("the database is of PostgreSQL %s, and agent.pg_bin has %d; leave that key as it was until this has run", release, u.old.Version)
	case u.new.Version < u.old.Version:
		return nil, fmt.Errorf("%s has PostgreSQL %d, which is older than the database", newBin, u.new.Version)
	case len(tablespaces) > 0 || !onOneDisk(filepath.Dir(node.DataDir), node.DataDir, filepath.Join(node.DataDir, "pg_wal")):
		return nil, errors.New("the database has tablespaces, or its directory or pg_wal is a link or a mount point; upgrade it by hand, as the manual describes")
	}
	return u, nil
}

func (u *Upgrade) optionsFor(data string) engine.Options {
	return engine.Options{Dir: u.work, DataDir: data, BinDir: u.newBin, RunAs: u.node.RunAs}
}

func (u *Upgrade) say(format string, args ...any) {
	_, _ = fmt.Fprintf(u.progress, format+"\n", args...)
}

// Rehearse upgrades a base backup of the running server at addr, and deletes the result. A backup has no slots, so it asks the primary for those.
func (u *Upgrade) Rehearse(ctx context.Context, addr, primary string) error {
	host, port, _ := net.SplitHostPort(addr) // checked with the configuration
	login, err := u.login("postgres://" + engine.AgentRole + "@" + primary + "/postgres?sslmode=prefer&connect_timeout=10")
	if err != nil {
		return err
	}
	login.Password = u.node.AgentPassword
	if err := u.checkLosses(ctx, login); err != nil {
		return err
	}
	err = u.upgradeCopy(ctx, true, func(to string) *exec.Cmd {
		cmd := u.old.Command(ctx, "pg_basebackup", "-D", to, "-h", host, "-p", port, "-U", engine.AgentRole, "-w", "--checkpoint=fast", "--no-sync", "--no-manifest")
		cmd.Env = append(cmd.Env, "PGPASSWORD="+u.node.AgentPassword)
		return cmd
	})
	if err != nil {
		return err
	}
	return os.RemoveAll(u.work)
}

// Primary upgrades the stopped primary, and returns its last timeline for Standby.
func (u *Upgrade) Primary(ctx context.Context) (timeline uint64, err error) {
	if err := u.checkStopped(ctx); err != nil {
		return 0, err
	}
	if pgnode.Exists(filepath.Join(u.node.DataDir, pgnode.StandbySignal)) {
		return 0, errors.New("this node was a standby when it stopped; begin on the one that was the primary")
	}
	err = u.upgradeCopy(ctx, false, func(to string) *exec.Cmd {
		return exec.CommandContext(ctx, "cp", "-RLp", "--reflink=auto", u.node.DataDir, to)
	})
	if err != nil {
		return 0, err
	}
	result, timeline := filepath.Join(u.work, "new"), lastTimeline(u.node.DataDir)
	if err := postgres.OrderUpgraded(u.optionsFor(result), u.node.DataDir); err != nil {
		return 0, err
	}
	if err := setAside(u.node, result); err != nil {
		return 0, err
	}
	return timeline, os.RemoveAll(u.work)
}

// Standby empties another node, unless it knows of a later primary than the one that was upgraded.
// The new cluster needs a majority of the nodes, and so cannot open without commits that the old one had acknowledged.
func (u *Upgrade) Standby(ctx context.Context, primarysTimeline uint64) error {
	if err := u.checkStopped(ctx); err != nil {
		return err
	}
	if own := lastTimeline(u.node.DataDir); own > primarysTimeline {
		return fmt.Errorf("this node has timeline %d, so the upgraded one was not the last primary and may lack commits; say --undo there, and start the old cluster", own)
	}
	if !pgnode.Exists(filepath.Join(u.node.DataDir, pgnode.StandbySignal)) && lastTimeline(u.node.DataDir) == primarysTimeline {
		return errors.New("this node was the primary; run the command without --standby-of")
	}
	return setAside(u.node, "")
}

func lastTimeline(data string) (last uint64) {
	files, _ := os.ReadDir(filepath.Join(data, "pg_wal")) // New has seen it
	for _, file := range files {
		if name, is := strings.CutSuffix(file.Name(), ".history"); is {
			timeline, _ := strconv.ParseUint(name, 16, 32) // zero for a stranger
			last = max(last, timeline)
		}
	}
	return max(last, 1)
}

func (u *Upgrade) checkStopped(ctx context.Context) error {
	if u.old.Command(ctx, "pg_ctl", "status", "-D", u.node.DataDir).Run() == nil {
		return errors.New("the server is running; stop it through its agent first")
	}
	if kept := u.node.DataDir + keptSuffix; pgnode.Exists(kept) || pgnode.Exists(filepath.Join(u.node.Dir, keptState)) {
		return fmt.Errorf("an earlier upgrade has left %s or %s; delete both if its cluster serves, or else say --undo", kept, filepath.Join(u.node.Dir, keptState))
	}
	return nil
}

// upgradeCopy leaves the result in the work directory's "new". After a failure only the logs are left.
func (u *Upgrade) upgradeCopy(ctx context.Context, rehearsal bool, copyTo func(dir string) *exec.Cmd) (err error) {
	old, result := filepath.Join(u.work, "old"), filepath.Join(u.work, "new")
	stop := func() {
		_ = u.old.Command(context.WithoutCancel(ctx), "pg_ctl", "stop", "-m", "immediate", "-D", old).Run() // neither need be running
		_ = u.new.Command(context.WithoutCancel(ctx), "pg_ctl", "stop", "-m", "immediate", "-D", result).Run()
	}
	stop() // as after a run that was killed
	sockets, err := os.MkdirTemp("", "holdfast-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(sockets)
	if err := cmp.Or(u.old.Own(sockets), os.RemoveAll(u.work), os.Mkdir(u.work, 0o700), u.old.Own(u.work)); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			stop()
			_ = os.Rename(filepath.Join(result, "pg_upgrade_output.d"), filepath.Join(u.work, "pg_upgrade_output.d")) // it need not have come so far
			err = errors.Join(fmt.Errorf("%w\nThe old database is untouched. The logs are in %s", err, u.work), os.RemoveAll(result))
		}
		err = errors.Join(err, os.RemoveAll(old))
	}()

	u.say("copying the database to %s", old)
	if err := u.run(copyTo(old)); err != nil {
		return err
	}
	if err := u.isolate(old, sockets, u.old.Version); err != nil {
		return err
	}
	u.say("recovering the copy")
	const week = "604800" // seconds
	if err := u.run(u.old.Command(ctx, "pg_ctl", "start", "-D", old, "-l", filepath.Join(u.work, "old.log"), "-t", week)); err != nil {
		return err
	}
	login, err := u.login("postgres://" + engine.AgentRole + "@/postgres?port=50432&host=" + url.QueryEscape(sockets))
	if err != nil {
		return err
	}
	if !rehearsal {
		if err := cmp.Or(u.checkLosses(ctx, login), u.confirmSlots(ctx, login)); err != nil {
			return err
		}
	}
	found, err := u.examine(ctx, login)
	if err != nil {
		return err
	}
	u.say("checking it against PostgreSQL %d", u.new.Version)
	if err := u.run(u.new.Command(ctx, "initdb", append(found.initdb(u.new.Version), "-D", result)...)); err != nil {
		return err
	}
	if err := u.matchColumnVersions(ctx, login, result); err != nil {
		return err
	}
	// An agent stops its server as a crash would, and pg_upgrade wants it stopped cleanly.
	if err := u.run(u.old.Command(ctx, "pg_ctl", "stop", "-D", old, "-t", week)); err != nil {
		return err
	}
	// The new server runs under the old one's settings from the start, so that one which it does not know stops it here.
	if err := cmp.Or(u.copySettings(ctx, result, found), u.isolate(result, sockets, u.new.Version)); err != nil {
		return err
	}
	if err := u.run(u.new.Command(ctx, "postgres", "-D", result, "-C", "port")); err != nil {
		return fmt.Errorf("PostgreSQL %d refuses the settings; change them in the old cluster first: %w", u.new.Version, err)
	}
	args := []string{"-U", found.superuser, "-b", u.oldBin, "-B", u.newBin, "-d", old, "-D", result, "--socketdir", sockets, "--link"}
	report, err := u.output(u.new.Command(ctx, "pg_upgrade", append(args, "--check", "--retain")...))
	if err != nil {
		return err
	}
	logs := filepath.Join(result, "pg_upgrade_output.d")
	if err := u.accept(warnings(report, logs)); err != nil {
		return err
	}
	if err := os.RemoveAll(logs); err != nil {
		return err
	}
	u.say("upgrading")
	if err := u.run(u.new.Command(ctx, "pg_upgrade", args...)); err != nil {
		return err
	}
	if script, err := os.ReadFile(filepath.Join(u.work, "update_extensions.sql")); err == nil {
		u.say("extensions have newer versions; to take them, run this in psql once the new cluster serves:\n%s", script)
	}
	return u.copySettings(ctx, result, found)
}

func (u *Upgrade) run(cmd *exec.Cmd) error {
	_, err := u.output(cmd)
	return err
}

// output puts the end of it in the error. The program dies with the command, or it would work on the next run's files.
func (u *Upgrade) output(cmd *exec.Cmd) ([]byte, error) {
	cmd.Dir, cmd.SysProcAttr = u.work, cmp.Or(cmd.SysProcAttr, &syscall.SysProcAttr{})
	cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
	output, err := cmd.CombinedOutput()
	if err != nil {
		lines := strings.Split(strings.TrimSpace(string(output)), "\n")
		return nil, fmt.Errorf("%s: %w\n%s", filepath.Base(cmd.Path), err, strings.Join(lines[max(0, len(lines)-20):], "\n"))
	}
	return output, nil
}

// isolate gives a data directory the node's settings, but keeps its server from the archive, the publishers, the network and the old files.
// It has no background workers or login triggers, since those may run jobs elsewhere.
func (u *Upgrade) isolate(data, sockets string, release int) error {
	settings := map[string]string{"max_replication_slots": "100"}
	own, _ := os.ReadFile(filepath.Join(data, pgconf.AutoConf)) // it need not exist
	if _, has := pgconf.Parse(own)["max_replication_slots"]; has {
		clear(settings)
	}
	maps.Copy(settings, u.node.Settings)
	maps.Copy(settings, map[string]string{
		"data_directory": data, "hba_file": filepath.Join(data, "pg_hba.conf"), "ident_file": filepath.Join(data, "pg_ident.conf"), "external_pid_file": "",
		"listen_addresses": "", "port": "50432", "unix_socket_directories": sockets, "ssl": "off", "logging_collector": "off", "log_destination": "stderr",
		"archive_mode": "off", "max_logical_replication_workers": "0", "max_worker_processes": "0", "autovacuum": "off",
		"synchronous_standby_names": "", "wal_level": "logical",
		"default_transaction_read_only": "off", "huge_pages": "off",
	})
	if release >= pgservices.FirstWithLoginTriggers {
		settings["event_triggers"] = "off"
	}
	for _, name := range []string{"postgresql.conf", pgconf.AutoConf} {
		text, _ := os.ReadFile(filepath.Join(data, name)) // it need not exist
		if err := u.old.Write(filepath.Join(data, name), append(text, "\n"+pgconf.Format(settings)...)); err != nil {
			return err
		}
	}
	return errors.Join(u.old.Write(filepath.Join(data, "pg_hba.conf"), []byte("local all all trust\n")),
		os.RemoveAll(filepath.Join(data, pgnode.StandbySignal)), os.RemoveAll(filepath.Join(data, "postmaster.pid")))
}

// notSettings matches what PostgreSQL or the agent keeps at the top of a data directory.
var notSettings = regexp.MustCompile(`^(base|global|log|PG_VERSION|current_logfiles|pg_[a-z_]+|postmaster\..*|(backup|tablespace)_.*|.*\.signal|holdfast.*|pgsql_tmp.*|lost\+found)$`)

// copySettings brings the settings files, and whatever else the operator keeps beside them.
func (u *Upgrade) copySettings(ctx context.Context, to string, found origin) error {
	entries, err := os.ReadDir(u.node.DataDir)
	args := []string{"-a", "--remove-destination", "-t", to}
	for _, e := range slices.DeleteFunc(entries, func(e os.DirEntry) bool { return notSettings.MatchString(e.Name()) }) {
		args = append(args, filepath.Join(u.node.DataDir, e.Name()))
	}
	for _, name := range []string{"postgresql.conf", pgconf.AutoConf} { // which isolate has written, whether or not the node has them
		err = cmp.Or(err, u.old.Write(filepath.Join(to, name), nil))
	}
	if err != nil {
		return err
	}
	if err := u.run(exec.CommandContext(ctx, "cp", args...)); err != nil || found.subscriptions == 0 || u.old.Version >= 18 || u.new.Version < 18 {
		return err
	}
	text, err := os.ReadFile(filepath.Join(to, "postgresql.conf"))
	const spare = 10 // for tables that are being copied
	text = fmt.Appendf(text, "\n# Before PostgreSQL 18, max_replication_slots counted these.\nmax_active_replication_origins = %d\n", found.subscriptions+spare)
	return cmp.Or(err, u.old.Write(filepath.Join(to, "postgresql.conf"), text))
}

// origin is what initdb chose for the old database.
type origin struct {
	superuser, encoding, collate, ctype string
	segmentMB, subscriptions            int
	checksums, groupAccess              bool
}

func (o origin) initdb(release int) []string {
	args := []string{"-U", o.superuser, "-E", o.encoding, "--lc-collate", o.collate, "--lc-ctype", o.ctype, fmt.Sprint("--wal-segsize=", o.segmentMB)}
	if o.groupAccess {
		args = append(args, "--allow-group-access")
	}
	if o.checksums {
		return append(args, "--data-checksums")
	} else if release >= 18 {
		return append(args, "--no-data-checksums")
	}
	return args
}

// login is for a server of the old release.
func (u *Upgrade) login(dsn string) (*pgx.ConnConfig, error) {
	config, err := pgx.ParseConfig(dsn)
	if err != nil {
		return nil, err
	}
	if config = pgservices.Harden(config); u.old.Version >= pgservices.FirstWithLoginTriggers {
		pgservices.HardenRecent(config)
	}
	return config, nil
}

// examine takes out of the copy the subscriptions that the operator has given up. Without their tables they would confirm every change and store none.
func (u *Upgrade) examine(ctx context.Context, login *pgx.ConnConfig) (o origin, err error) {
	if u.old.Version < firstKeepingStreams {
		if err := pgnode.Once(ctx, login, "delete from pg_subscription"); err != nil {
			return o, err
		}
	}
	o.groupAccess = u.old.DirMode().Perm() == pgnode.GroupAccess
	err = pgnode.Once(ctx, login, `select pg_get_userbyid(10)::text, pg_encoding_to_char(encoding)::text, datcollate::text, datctype::text,
		(select count(*) from pg_subscription), bytes_per_wal_segment / 1048576, data_page_checksum_version > 0 from pg_database, pg_control_init() where datname = 'template0'`,
		&o.superuser, &o.encoding, &o.collate, &o.ctype, &o.subscriptions, &o.segmentMB, &o.checksums)
	return o, err
}
