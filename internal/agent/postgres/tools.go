package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"holdfast/internal/agent/engine"
)

// oldestVersion is the first with pg_walinspect.
const oldestVersion = 15

// newestVersion is the last whose files, and whose tools' reports, the agent is known to read rightly.
const newestVersion = 19

// tools runs PostgreSQL's programs, and writes its files, as its user.
type tools struct {
	bin     string
	version int
	minor   int
	dataDir string
	owner   *syscall.Credential // nil unless the agent is root, whom PostgreSQL refuses
}

var versionPattern = regexp.MustCompile(`\(PostgreSQL\) (\d+)\.?(\d*)`)

func findTools(opts engine.Options) (t tools, err error) {
	if t.bin = cmp.Or(opts.BinDir, newestInstalled()); t.bin == "" {
		return t, errors.New("PostgreSQL is not installed in /usr/lib/postgresql or on the PATH; say where its programs are with pg_bin")
	}
	if t.dataDir = opts.DataDir; os.Geteuid() == 0 {
		if t.owner, err = credential(opts.RunAs); err != nil {
			return t, fmt.Errorf("PostgreSQL cannot run as root, so run_as must name another user: %w", err)
		}
	}
	output, err := engine.Output(t.command(context.Background(), "postgres", "--version"))
	if err != nil {
		return t, err
	}
	if match := versionPattern.FindSubmatch(output); match != nil {
		t.version, _ = strconv.Atoi(string(match[1])) // digits
		t.minor, _ = strconv.Atoi(string(match[2]))   // a beta has none
	}
	if t.version < oldestVersion {
		return t, fmt.Errorf("%s has %s; Holdfast needs %d or newer", t.bin, strings.TrimSpace(string(output)), oldestVersion)
	}
	if t.version > newestVersion {
		return t, fmt.Errorf("%s has PostgreSQL %d; this holdfast runs %d to %d, so upgrade it or choose one of those with pg_bin", t.bin, t.version, oldestVersion, newestVersion)
	}
	return t, nil
}

func newestInstalled() string {
	if found, _ := filepath.Glob("/usr/lib/postgresql/[1-9][0-9]/bin/postgres"); len(found) > 0 {
		return filepath.Dir(slices.Max(found))
	}
	if path, err := exec.LookPath("postgres"); err == nil {
		return filepath.Dir(path)
	}
	return ""
}

func credential(name string) (*syscall.Credential, error) {
	u, err := user.Lookup(name)
	if err != nil {
		return nil, err
	}
	uid, uidErr := strconv.ParseUint(u.Uid, 10, 32)
	gid, gidErr := strconv.ParseUint(u.Gid, 10, 32)
	return &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}, errors.Join(uidErr, gidErr)
}

func (t tools) command(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, filepath.Join(t.bin, program), args...)
	// The agent's environment may hold secrets, and PG* variables meant for others.
	cmd.Env = []string{"LC_ALL=C"}
	for _, name := range []string{"PATH", "LD_LIBRARY_PATH", "TZ"} {
		if value, ok := os.LookupEnv(name); ok {
			cmd.Env = append(cmd.Env, name+"="+value)
		}
	}
	cmd.Dir, cmd.SysProcAttr = "/", &syscall.SysProcAttr{Credential: t.owner}
	return cmd
}

func (t tools) own(path string) error {
	if t.owner == nil {
		return nil
	}
	group := int(t.owner.Gid)
	if dir, err := os.Stat(filepath.Dir(path)); err == nil && dir.Mode()&os.ModeSetgid != 0 {
		group = -1 // it has the directory's, as the server's own files do
	}
	return os.Chown(path, int(t.owner.Uid), group)
}

// link gives the link itself to the server's user, since pgBackRest restores no file of another's.
func (t tools) link(target, path string) error {
	if err := os.Symlink(target, path); err != nil || t.owner == nil {
		return err
	}
	return os.Lchown(path, int(t.owner.Uid), int(t.owner.Gid))
}

// tempPrefix has backups pass over a file, which they could not read while it is still root's.
const tempPrefix = "pgsql_tmp"

// write replaces a file in one step, and durably.
func (t tools) write(path string, content []byte) error {
	file, err := os.CreateTemp(filepath.Dir(path), tempPrefix+"."+filepath.Base(path)+".")
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = cmp.Or(err, file.Chmod(t.fileMode(path)), t.own(file.Name()), file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name()) // it only takes room
		return err
	}
	return syncDir(filepath.Dir(path))
}

// writeQuickly replaces a file that is written again at every start.
func (t tools) writeQuickly(path, content string) error {
	next := path + ".new"
	if err := errors.Join(os.WriteFile(next, []byte(content), t.fileMode(path)), t.own(next)); err != nil {
		return err
	}
	return os.Rename(next, path)
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}

// refused reports whether a program ran, and found fault with what it was given.
func refused(err error) bool {
	exit, failed := errors.AsType[*exec.ExitError](err)
	return failed && exit.ExitCode() == 1
}

// controlData is pg_controldata's report, by the label of each line.
type controlData map[string]string

func (s *Server) controlData(ctx context.Context) (controlData, error) {
	output, err := engine.Output(s.tools.command(ctx, "pg_controldata", "-D", s.opts.DataDir))
	if refused(err) {
		return nil, fmt.Errorf("%w: %w", errBadData, err)
	}
	if err != nil {
		return nil, err
	}
	data := controlData{}
	for line := range strings.Lines(string(output)) {
		label, value, _ := strings.Cut(line, ":")
		data[label] = strings.TrimSpace(value)
	}
	return data, nil
}

// number is zero for a line that is missing.
func (c controlData) number(label string) uint64 {
	n, _ := strconv.ParseUint(c[label], 10, 64)
	return n
}

// CheckPrograms fails unless this host has a PostgreSQL that an agent can run.
func CheckPrograms(binDir, runAs string, settings map[string]string) error {
	t, err := findTools(engine.Options{BinDir: binDir, RunAs: runAs})
	if err != nil {
		return err
	}
	return t.checkValues(settings)
}

// checkValues lets PostgreSQL judge the user's settings, so that a mistake stops
// the agent at its start and not the server at its next. They go in a file, since
// they may hold passwords, and every user of the host can read a command line.
func (t tools) checkValues(settings map[string]string) error {
	dir, err := os.MkdirTemp("", "holdfast-settings-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	file := filepath.Join(dir, "agent.settings")
	if err := errors.Join(t.write(file, []byte(formatSettings(settings))), t.own(dir)); err != nil {
		return err
	}
	_, err = engine.Output(t.command(context.Background(), "postgres", "-C", "port", "-D", dir, "-c", "config_file="+file))
	return err
}
