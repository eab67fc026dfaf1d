package pgnode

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
	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/shared/cluster"
)

// oldestVersion is the first with pg_walinspect.
const oldestVersion = 15

// newestVersion is the last whose files, and whose tools' reports, the agent is known to read rightly.
const newestVersion = 19

// Tools runs PostgreSQL's programs, and writes its files, as its user.
type Tools struct {
	bin     string
	Version int
	minor   int
	dataDir string
	Owner   *syscall.Credential // nil unless the agent is root, whom PostgreSQL refuses
}

var versionPattern = regexp.MustCompile(`\(PostgreSQL\) (\d+)\.?(\d*)`)

func FindTools(opts engine.Options) (t Tools, err error) {
	if t.bin = cmp.Or(opts.BinDir, newestInstalled()); t.bin == "" {
		return t, errors.New("PostgreSQL is not installed in /usr/lib/postgresql or on the PATH; say where its programs are with pg_bin")
	}
	if t.dataDir = opts.DataDir; os.Geteuid() == 0 {
		if t.Owner, err = credential(opts.RunAs); err != nil {
			return t, fmt.Errorf("PostgreSQL cannot run as root, so run_as must name another user: %w", err)
		}
	}
	output, err := engine.Output(t.Command(context.Background(), "postgres", "--version"))
	if err != nil {
		return t, err
	}
	if match := versionPattern.FindSubmatch(output); match != nil {
		t.Version, _ = strconv.Atoi(string(match[1])) // digits
		t.minor, _ = strconv.Atoi(string(match[2]))   // a beta has none
	}
	if t.Version < oldestVersion {
		return t, fmt.Errorf("%s has %s; Holdfast needs %d or newer", t.bin, strings.TrimSpace(string(output)), oldestVersion)
	}
	if t.Version > newestVersion {
		return t, fmt.Errorf("%s has PostgreSQL %d; this holdfast runs %d to %d, so upgrade it or choose one of those with pg_bin", t.bin, t.Version, oldestVersion, newestVersion)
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

func (t Tools) Command(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, filepath.Join(t.bin, program), args...)
	// The agent's environment may hold secrets, and PG* variables meant for others.
	cmd.Env = []string{"LC_ALL=C"}
	for _, name := range []string{"PATH", "LD_LIBRARY_PATH", "TZ"} {
		if value, ok := os.LookupEnv(name); ok {
			cmd.Env = append(cmd.Env, name+"="+value)
		}
	}
	cmd.Dir, cmd.SysProcAttr = "/", &syscall.SysProcAttr{Credential: t.Owner}
	return cmd
}

func (t Tools) Own(path string) error {
	if t.Owner == nil {
		return nil
	}
	group := int(t.Owner.Gid)
	if dir, err := os.Stat(filepath.Dir(path)); err == nil && dir.Mode()&os.ModeSetgid != 0 {
		group = -1 // it has the directory's, as the server's own files do
	}
	return os.Chown(path, int(t.Owner.Uid), group)
}

// Link gives the link itself to the server's user, since pgBackRest restores no file of another's.
func (t Tools) Link(target, path string) error {
	if err := os.Symlink(target, path); err != nil || t.Owner == nil {
		return err
	}
	return os.Lchown(path, int(t.Owner.Uid), int(t.Owner.Gid))
}

// TempPrefix has backups pass over a file, which they could not read while it is still root's.
const TempPrefix = "pgsql_tmp"

// Write replaces a file in one step, and durably.
func (t Tools) Write(path string, content []byte) error {
	file, err := os.CreateTemp(filepath.Dir(path), TempPrefix+"."+filepath.Base(path)+".")
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = cmp.Or(err, file.Chmod(t.FileMode(path)), t.Own(file.Name()), file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name()) // it only takes room
		return err
	}
	return SyncDir(filepath.Dir(path))
}

// WriteQuickly replaces a file that is written again at every start.
func (t Tools) WriteQuickly(path, content string) error {
	next := path + ".new"
	if err := errors.Join(os.WriteFile(next, []byte(content), t.FileMode(path)), t.Own(next)); err != nil {
		return err
	}
	return os.Rename(next, path)
}

func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}

// Refused reports whether a program ran, and found fault with what it was given.
func Refused(err error) bool {
	exit, failed := errors.AsType[*exec.ExitError](err)
	return failed && exit.ExitCode() == 1
}

// ControlData is pg_controldata's report, by the label of each line.
type ControlData map[string]string

func (n *Node) ControlData(ctx context.Context) (ControlData, error) {
	output, err := engine.Output(n.Tools.Command(ctx, "pg_controldata", "-D", n.Opts.DataDir))
	if Refused(err) {
		return nil, fmt.Errorf("%w: %w", ErrBadData, err)
	}
	if err != nil {
		return nil, err
	}
	data := ControlData{}
	for line := range strings.Lines(string(output)) {
		label, value, _ := strings.Cut(line, ":")
		data[label] = strings.TrimSpace(value)
	}
	return data, nil
}

// Number is zero for a line that is missing.
func (c ControlData) Number(label string) uint64 {
	n, _ := strconv.ParseUint(c[label], 10, 64)
	return n
}

// CheckPrograms fails unless this host has a PostgreSQL that an agent can run.
func CheckPrograms(binDir, runAs string, settings map[string]string) error {
	t, err := FindTools(engine.Options{BinDir: binDir, RunAs: runAs})
	if err != nil {
		return err
	}
	return t.CheckValues(settings)
}

// CheckValues lets PostgreSQL judge the user's settings, so that a mistake stops
// the agent at its start and not the server at its next. They go in a file, since
// they may hold passwords, and every user of the host can read a command line.
func (t Tools) CheckValues(settings map[string]string) error {
	dir, err := os.MkdirTemp("", "holdfast-settings-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	file := filepath.Join(dir, "agent.settings")
	if err := errors.Join(t.Write(file, []byte(pgconf.Format(settings))), t.Own(dir)); err != nil {
		return err
	}
	_, err = engine.Output(t.Command(context.Background(), "postgres", "-C", "port", "-D", dir, "-c", "config_file="+file))
	return err
}

// CheckRelease compares the programs with the content of a data directory's PG_VERSION.
func (t Tools) CheckRelease(dataDir string, version []byte) error {
	if made, err := strconv.Atoi(strings.TrimSpace(string(version))); err == nil && made != t.Version {
		return fmt.Errorf("%s was made by PostgreSQL %d, but %s has %d", dataDir, made, t.bin, t.Version)
	}
	return nil
}

// CheckData fails if dataDir holds a database that those programs cannot run.
func CheckData(binDir, runAs, dataDir string) error {
	version, err := os.ReadFile(filepath.Join(dataDir, "PG_VERSION"))
	if err != nil {
		return nil // there is none, or the agent will say what is wrong with it
	}
	t, err := FindTools(engine.Options{BinDir: binDir, RunAs: runAs})
	if err != nil {
		return err
	}
	return t.CheckRelease(dataDir, version)
}

// ErrBadData is the only kind of failed start that a new copy of the database may cure. It is reason to ask for one, and proves nothing.
var ErrBadData = errors.New("the database is damaged")

// HasFailoverSlots leaves out the releases in which parallel queries fail while synchronized_standby_slots names a missing slot.
func (t Tools) HasFailoverSlots() bool {
	return t.Version > 18 || t.Version == 18 && t.minor >= 1 || t.Version == 17 && t.minor >= 7
}

// Spell writes a position as the server does.
func (t Tools) Spell(at cluster.LSN) string {
	if t.Version >= 19 {
		return fmt.Sprintf("%X/%08X", uint32(at>>32), uint32(at))
	}
	return at.String()
}
