package postgres

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/archiver"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/agent/postgres/wal"
	"holdfast/internal/shared/cluster"
)

// A copy of a database can share everything with its source: the secret, the host, the addresses and the settings. So nothing shows whether it
// is a restore or a trial. A cluster that is founded on one is a trial until the operator says otherwise. See journal/founding-inherits-nothing.md.

// Order is what 'holdfast adopt' has said of the next cluster to be founded on a data directory.
type Order string

const (
	// Trial is a cluster that leaves its source's archive, subscriptions and proxies alone.
	Trial Order = "trial"
	// Replace is a cluster that takes them over.
	Replace Order = "replace"
)

const (
	// orderFile holds an Order until a cluster has opened. It names those very files, so a copy of it says nothing.
	orderFile = "holdfast.adopt"
	// trialFile is in every data directory of a trial. It follows cluster.Record.Trial once the cluster has opened.
	trialFile = "holdfast.trial"
)

// trialArgs outrank every settings file.
var trialArgs = []string{"-c", "archive_mode=off", "-c", "max_logical_replication_workers=0"}

// forCommand returns a Server that only has files and programs.
func forCommand(opts engine.Options) (*Server, error) {
	tools, err := pgnode.FindTools(opts)
	node := &pgnode.Node{Opts: opts, Tools: tools}
	return &Server{Node: node, wal: wal.Dir{Node: node}, archive: archiver.New(node, archiver.Hooks{})}, err
}

// GiveOrder leaves it for the agent of those directories, which may be running.
func GiveOrder(opts engine.Options, order Order) error {
	s, err := forCommand(opts)
	if err != nil {
		return err
	}
	if s.born() == 0 {
		return fmt.Errorf("%s holds no database; put it there first, or set agent.data_dir", opts.DataDir)
	}
	if s.isOwn() && !pgnode.Exists(s.DataPath(restoringFile)) && s.serverInData() != 0 {
		return fmt.Errorf("a server runs on %s, and its cluster has yet to open; stop it and its agent first", opts.DataDir)
	}
	return s.Tools.Write(s.DataPath(orderFile), s.orderText(order))
}

// IsTrial goes by the files alone.
func IsTrial(dataDir string) bool { return pgnode.Exists(filepath.Join(dataDir, trialFile)) }

// OrderUpgraded gives what pg_upgrade has made of a data directory the place of that one's cluster. A trial stays one, of the same source.
func OrderUpgraded(opts engine.Options, oldData string) error {
	if !IsTrial(oldData) {
		return GiveOrder(opts, Replace)
	}
	tools, err := pgnode.FindTools(opts)
	if err != nil {
		return err
	}
	servers, _ := os.ReadFile(filepath.Join(oldData, serversFile)) // its source may have been a plain server
	return errors.Join(tools.Write(filepath.Join(opts.DataDir, serversFile), servers), GiveOrder(opts, Trial))
}

// born tells the database's files from any copy of them, and is zero if there are none. It outlasts a change of their owner,
// which some volumes have at each mount, if the file system keeps times of birth.
func (s *Server) born() int64 {
	var stat unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, s.DataPath("PG_VERSION"), 0, unix.STATX_BTIME|unix.STATX_CTIME, &stat)
	at := cmp.Or(stat.Btime, stat.Ctime)
	return time.Unix(at.Sec, int64(at.Nsec)).UnixNano()
}

func (s *Server) orderText(order Order) []byte { return fmt.Appendf(nil, "%s %d\n", order, s.born()) }

// order is empty if there is none.
func (s *Server) order() Order {
	text, _ := os.ReadFile(s.DataPath(orderFile))
	for _, order := range []Order{Trial, Replace} {
		if bytes.Equal(text, s.orderText(order)) {
			return order
		}
	}
	return ""
}

func (s *Server) mayAdopt() bool { return s.Opts.Adopt || s.order() != "" }

func (s *Server) isTrial() bool {
	return pgnode.Exists(s.DataPath(trialFile)) || s.Opts.LastRecord().Trial
}

// ownedPath says which files this agent has run or adopted.
func (s *Server) ownedPath() string { return s.ServerPath("owned") }

func (s *Server) noteOwned() error {
	return s.Tools.WriteQuickly(s.ownedPath(), strconv.FormatInt(s.born(), 10))
}

// isOwn is false for a data directory that has been brought here.
func (s *Server) isOwn() bool {
	text, _ := os.ReadFile(s.ownedPath())
	if len(text) == 0 { // an earlier release wrote none
		return s.hasRun()
	}
	return string(text) == strconv.FormatInt(s.born(), 10)
}

// checkOrder refuses a copy that would archive, unless there is an order. As a trial it would go without the backups that it may be meant to have.
func (s *Server) checkOrder(ctx context.Context) error {
	if s.order() != "" {
		return nil
	}
	a, _, err := s.openPrivateArchive(ctx)
	if a == nil {
		return err
	}
	return errors.Join(fmt.Errorf("%s is a copy of another cluster's database, and would spoil that one's restores by writing to its archive; "+
		"run 'holdfast adopt --trial' on this host to open it with no archive, or 'holdfast adopt --replace' if that cluster is gone for good", s.Opts.DataDir),
		os.RemoveAll(a.dir))
}

// settleHeritage decides whether the cluster that is founded on this database is a trial. One that is no copy stays what it was, unless there is an order.
func (s *Server) settleHeritage(ctx context.Context, isCopy bool) (err error) {
	switch order := s.order(); {
	case order == Replace:
		err = errors.Join(pgnode.RemoveIfExists(s.DataPath(trialFile)), pgnode.SyncDir(s.Opts.DataDir))
	case order == Trial:
		err = s.beginTrial()
	case isCopy:
		if err := s.checkOrder(ctx); err != nil {
			return err
		}
		s.Opts.Log.Warn("the database is a copy of another cluster's, so it opens as a trial; " + cluster.TrialLimits)
		err = s.beginTrial()
	}
	return err
}

func (s *Server) beginTrial() error {
	if err := s.Tools.Write(s.DataPath(trialFile), nil); err != nil {
		return err
	}
	return errors.Join(s.withdrawOffers(), pgnode.RemoveIfExists(s.DataPath(archiver.ArchiversFile), s.DataPath(archiver.HoleFile)))
}

// withdrawOffers keeps the recovery's timeline out of an archive that is turned on later.
func (s *Server) withdrawOffers() (err error) {
	offers, _ := filepath.Glob(s.archive.StatusPath("*", archiver.Ready)) // fails only on a bad pattern
	for _, path := range offers {
		if name := strings.TrimSuffix(filepath.Base(path), archiver.Ready); !strings.HasPrefix(name, noSegment) { // a claim's label, for a library
			err = errors.Join(err, s.archive.SetStatus(name, archiver.Done))
		}
	}
	return err
}

// inspectHeritage is for a stopped database that needs no adoption, such as a snapshot of a node's, or a survivor's own.
func (s *Server) inspectHeritage(ctx context.Context) (err error) {
	brought, record := !s.isOwn(), s.Opts.LastRecord()
	if !brought && s.order() == "" {
		return nil
	}
	if record.Epoch == 0 {
		if record, err = s.Opts.Record(ctx); err != nil {
			return err
		}
	}
	if brought && mayFound(record) { // or else the primary's files mend it
		_, err = s.checkFinished(ctx)
	}
	if err != nil || record.Epoch > 0 {
		return err
	}
	if brought {
		if err := s.Tools.Write(s.uncheckedPath(), nil); err != nil {
			return err
		}
	}
	if err := s.settleHeritage(ctx, brought); err != nil {
		return err
	}
	return s.noteOwned()
}

// followHeritage uses up the order once the cluster has opened, and takes the record's word from then on.
func (s *Server) followHeritage() error {
	record := s.Opts.LastRecord()
	switch {
	case record.Epoch == 0:
		return nil
	case record.Trial == pgnode.Exists(s.DataPath(trialFile)):
		return errors.Join(pgnode.RemoveIfExists(s.DataPath(orderFile), s.uncheckedPath()), s.noteServers(record))
	case record.Trial:
		return s.Tools.Write(s.DataPath(trialFile), nil)
	}
	return os.Remove(s.DataPath(trialFile))
}

// RunsAsTrial reports whether the server was last started with neither archive nor subscriptions.
func (s *Server) RunsAsTrial() bool {
	line, _ := os.ReadFile(s.DataPath(lastStartFile))
	return strings.Contains(string(line), strings.Join(trialArgs, `" "`))
}
