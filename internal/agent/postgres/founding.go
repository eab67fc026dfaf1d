package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/archiver"
	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/agent/postgres/slots"
	"holdfast/internal/shared/cluster"
)

// A cluster that is founded on a database, or taken over by its far region, skips timelines, and archives a placeholder for each, since a restore looks
// for the latest only up to the first that is missing. But lost nodes, or an earlier founding on the same database, may have archived some.
// So it opens only if the archive says which it has, or is seen to keep what it has. See claim.go and journal/archive.md.

// discarding matches an archive_command that stores nothing.
var discarding = regexp.MustCompile(`^\s*(:|(/usr)?(/bin/)?true)?\s*$`)

var errMayOverwrite = errors.New("the archive may have timelines of the cluster that this database came from, and its command would not refuse to overwrite them; " +
	"put a restore_command for the archive in agent.settings, and restart the agent")

// prepareFounding comes before a promotion to an epoch.
func (s *Server) prepareFounding(ctx context.Context, settled cluster.Position, epoch uint64) error {
	from := settled.Epoch
	if err := s.checkRunningCatalogs(ctx); err != nil {
		return err
	}
	if !cluster.Founds(from, epoch) || s.Opts.Record == nil {
		return nil
	}
	record, err := s.Opts.Record(ctx)
	if err != nil || record.Epoch > 0 && !record.TakingOver() {
		return err
	}
	if !s.isAdopted() { // any slot's consumer may have read the lost nodes' log
		if err := s.slots.AddMarks(slots.StaleMark, s.slots.With("state")); err != nil {
			return err
		}
	}
	a, err := s.openArchive(ctx, s.serverArgs())
	if a == nil {
		return err
	}
	defer os.RemoveAll(a.dir)
	kind := s.adoptedKind()
	if err := a.learnWays(ctx); errors.Is(err, errMayOverwrite) && (kind == originalKind || kind == upgradedKind) {
		return nil // nothing shows that another cluster has been where this one goes
	} else if err != nil {
		return err
	}
	claimed, err := a.claimFrom(ctx, record.Founding, epoch-1)
	if err != nil {
		return err
	} else if claimed >= epoch {
		return cluster.EpochTaken(claimed + 1)
	}
	if kind != upgradedKind {
		if err := a.storeHistories(ctx, from, claimed, epoch-1); err != nil {
			return err
		}
		return s.archive.SkipTo(epoch-1, 0)
	}
	// No backup leads here, and an earlier upgrade may have archived files of the same names.
	control, err := s.ControlData(ctx)
	if err := cmp.Or(err, s.withdrawOffers()); err != nil {
		return err
	}
	return s.archive.SkipTo(epoch-1, settled.LSN-settled.LSN%cluster.LSN(control.Number("Bytes per WAL segment")))
}

// checkTimeline refuses a backup that was recovered as a plain server, if its cluster has since archived another timeline of the same number.
func (s *Server) checkTimeline(ctx context.Context) error {
	if pgnode.Exists(s.DataPath(restoringFile)) { // the agent has only just recovered it
		return nil
	}
	a, args, err := s.openPrivateArchive(ctx)
	if a == nil {
		return err
	}
	defer os.RemoveAll(a.dir)
	control, err := a.ControlData(ctx)
	if err != nil {
		return err
	}
	recoveredBy, _, err := a.SettingAtStart(ctx, pgconf.RestoreCommand, args)
	restore, timeline := cmp.Or(a.restore, recoveredBy), control.Number("Latest checkpoint's TimeLineID")
	if err != nil {
		return err
	}
	name := filepath.Base(a.wal.HistoryPath(timeline))
	if restore == "" {
		// An agent has run on that timeline, or the server has had its history from a primary or given it to the archive.
		if mark, _ := a.archive.ReadMark(); timeline <= max(mark.Epoch, 1) || pgnode.Exists(a.archive.StatusPath(name, archiver.Done)) {
			return nil
		}
		return fmt.Errorf("%s is on timeline %d, which its cluster may have used too; put a restore_command for the archive in agent.settings, and restart the agent",
			a.Opts.DataDir, timeline)
	}
	_, _ = a.run(ctx, restore, name)                   // the database's own command may be outdated
	text, _ := os.ReadFile(filepath.Join(a.dir, name)) // and the archive seldom has the file
	if archived, _ := cluster.ParseHistory(text, timeline); a.wal.IsNamesake(timeline, archived) {
		return fmt.Errorf("%s is on timeline %d, and the archive has another of that number; restore the backup again and let the agent recover it, "+
			"or name another archive and its restore_command in agent.settings", a.Opts.DataDir, timeline)
	}
	return ctx.Err()
}

// archiveAccess runs the commands of an archive as the server would.
type archiveAccess struct {
	*Server
	command, restore string // command is empty if there is an archive_library
	dir              string // for the files that go in and out
	silent           bool   // command succeeds for a name that the archive has, and does not read the file
}

// openArchive returns nil if a server with those arguments archives nothing.
func (s *Server) openArchive(ctx context.Context, args []string) (*archiveAccess, error) {
	values := map[string]string{}
	for _, name := range []string{"archive_mode", "archive_command", "archive_library"} {
		value, err := s.Tools.Command(ctx, "postgres", append([]string{"-C", name}, args...)...).Output()
		if err != nil {
			return nil, fmt.Errorf("read %s: %w", name, err)
		}
		values[name] = strings.TrimSuffix(string(value), "\n")
	}
	a := &archiveAccess{Server: s, restore: s.Opts.Settings[pgconf.RestoreCommand], dir: s.DataPath(pgnode.TempPrefix + ".archive")}
	if values["archive_library"] == "" {
		a.command = values["archive_command"]
	}
	if values["archive_mode"] == "off" || values["archive_library"] == "" && discarding.MatchString(a.command) {
		return nil, nil
	}
	statuses := filepath.Join(a.dir, "archive_status")
	if err := cmp.Or(os.RemoveAll(a.dir), os.MkdirAll(statuses, 0o700), s.Tools.Own(a.dir), s.Tools.Own(statuses)); err != nil {
		return nil, err
	}
	return a, nil
}

// openPrivateArchive is openArchive for a database that the agent has yet to run. It also returns the privateArgs.
func (s *Server) openPrivateArchive(ctx context.Context) (*archiveAccess, []string, error) {
	args, err := s.privateArgs(ctx)
	if err != nil {
		return nil, nil, err
	}
	a, err := s.openArchive(ctx, args)
	return a, args, err
}

// run reports whether a command has succeeded for a file of that name. A status above 125 is no answer, as for the server.
func (a *archiveAccess) run(ctx context.Context, command, name string) (bool, error) {
	_, err := engine.Output(a.archiveCommand(ctx, command, filepath.Join(filepath.Base(a.dir), name)))
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() > 0 && exit.ExitCode() <= 125 {
		a.Opts.Log.Debug("a command of the archive has said no", "file", name, "error", err)
		return false, nil
	}
	return err == nil, err
}

// archiveCommand takes the path of a file within the data directory.
func (s *Server) archiveCommand(ctx context.Context, command, path string) *exec.Cmd {
	cmd := s.Tools.Command(ctx, "postgres")
	cmd.Path, cmd.Dir = "/bin/sh", s.Opts.DataDir
	cmd.Args = []string{"sh", "-c", strings.NewReplacer("%%", "%", "%p", path, "%f", filepath.Base(path), "%r", noSegment).Replace(command)}
	return cmd
}

// offer takes no content for a file that does not exist.
func (a *archiveAccess) offer(ctx context.Context, name, content string) (bool, error) {
	// An asynchronous command, such as pgBackRest's, takes only what is marked beside the file.
	path, ready := filepath.Join(a.dir, name), filepath.Join(a.dir, "archive_status", name+archiver.Ready)
	if err := a.Tools.WriteQuickly(ready, ""); err != nil {
		return false, err
	}
	defer os.Remove(ready)
	if content != "" {
		if err := a.Tools.WriteQuickly(path, content); err != nil {
			return false, err
		}
		defer os.Remove(path)
	}
	return a.run(ctx, a.command, name)
}

const noSegment = "000000000000000000000000"

// labelName is of a form that archives take, and that no restore reads: the label of a backup that began in no timeline.
func labelName(number uint32) string { return fmt.Sprintf("%s.%08X.backup", noSegment, number) }

// probeName is never that of a claim.
func probeName() string { return labelName(rand.Uint32() | 1<<31) }

// storeProbe returns the name of a file that the archive has just taken.
func (a *archiveAccess) storeProbe(ctx context.Context) (string, error) {
	name := probeName()
	if taken, err := a.offer(ctx, name, "# Holdfast has tested the archive with this file, which can be deleted.\n"); !taken {
		return "", cmp.Or(err, errors.New("archive_command fails, so a new cluster cannot tell what it would overwrite; mend it, or turn archive_mode off"))
	}
	return name, nil
}

// checkKeeps succeeds if the archive refuses other content under a name that it has, or does not read it.
func (a *archiveAccess) checkKeeps(ctx context.Context) error {
	if a.command == "" || a.command == a.overwriting {
		return errMayOverwrite
	}
	name, err := a.storeProbe(ctx)
	if err != nil {
		return err
	}
	if taken, err := a.offer(ctx, name, "# Holdfast has overwritten this file in a test. It can be deleted.\n"); !taken {
		return err
	}
	// An asynchronous command remembers its answer for a name until it has had another.
	if _, err := a.storeProbe(ctx); err != nil {
		return err
	}
	unread, err := a.offer(ctx, name, "")
	if err != nil {
		return err
	}
	// A command that hides its errors would pass for one that does not read.
	hides := false
	if unread {
		hides, err = a.offer(ctx, probeName(), "")
	}
	if a.silent = unread && !hides; err == nil && !a.silent {
		a.overwriting, err = a.command, errMayOverwrite
	}
	return err
}

// checkFinds succeeds if that restore_command reads this archive. One that always fails would pass for an archive that has nothing.
func (a *archiveAccess) checkFinds(ctx context.Context, restore string) error {
	if a.command == "" {
		return nil
	}
	name, err := a.storeProbe(ctx)
	if err != nil {
		return err
	}
	if found, err := a.run(ctx, restore, name); !found {
		return cmp.Or(err, errors.New("the restore_command in agent.settings does not find what archive_command has stored"))
	}
	return os.Remove(filepath.Join(a.dir, name))
}

// learnWays fails unless the archive can be asked whether it has a name: by reading it, or by offering it.
func (a *archiveAccess) learnWays(ctx context.Context) error {
	if a.restore != "" {
		return a.checkFinds(ctx, a.restore)
	}
	if _, restore := a.readAdoption(); restore != "" && a.checkFinds(ctx, restore) == nil {
		a.restore = restore
		return nil
	}
	return a.checkKeeps(ctx)
}
