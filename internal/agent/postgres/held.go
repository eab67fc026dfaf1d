package postgres

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/agent/postgres/wal"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/wait"
)

// Nothing shows that a tablespace's directory is shared before the log names it, and the very next record may replace
// the files there. So the kernel is asked to stop the process that replays within the call that makes the link.
// The agent lets it go on once the directory has turned out to be this node's alone. The standby acknowledges commits meanwhile.

const linkInterval = 50 * time.Millisecond

var (
	startupTitle     = regexp.MustCompile(`^postgres: (.*: )?startup[ \x00]`)
	createdLocation  = regexp.MustCompile(`^CREATE \d+ "(/.*)"$`)
	errNoSuchProcess = errors.New("the process that replays cannot be found through /proc")
)

// replayHold is the watch on one run of the server.
type replayHold struct {
	mu       sync.Mutex
	instance string
	watch    *os.File
	end      context.CancelFunc
	watching sync.WaitGroup
}

func (h *replayHold) close() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.end != nil {
		h.end()
	}
	h.watching.Wait()
}

// keepIn has replay held even while there is no agent. It goes on when the next one has looked.
func (h *replayHold) keepIn(line lifeline) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if raw, err := h.watch.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = line.keep(int(fd)) }) // holdReplay and tie report what would make this fail
	}
}

// link is an entry of pg_tblspc. Replay after a crash makes one anew.
type link struct {
	place string
	made  int64
}

func (s *Server) links() map[string]link {
	links := map[string]link{}
	entries, _ := os.ReadDir(s.DataPath("pg_tblspc")) // a server does not run without it
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			place, _ := os.Readlink(s.DataPath("pg_tblspc", entry.Name())) // empty for one that lies in the data directory
			links[entry.Name()] = link{place, info.ModTime().UnixNano()}
		}
	}
	return links
}

func leadsTo(links map[string]link, place string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(links)), func(l link) bool { return l.place == place })
}

// holdReplay comes before a standby gets any log that checkNewTablespaces has not seen. It acts once for each run of the server.
func (s *Server) holdReplay() {
	h := &s.hold
	h.mu.Lock()
	defer h.mu.Unlock()
	instance := s.Instance()
	if instance == "" || instance == h.instance {
		return
	}
	pid, before := engine.Child(s.Process.PID(), startupTitle), s.links()
	watch, err := stopAtNewEntry(s.DataPath("pg_tblspc"), pid)
	if err != nil {
		s.Opts.Log.Warn("if a new tablespace's directory is shared with another node, this standby may write there before it notices", "reason", err)
		return
	}
	known := s.links()
	held := !maps.Equal(known, before)
	if len(known) > 0 && engine.State(pid) == 'T' { // for an earlier life of the agent
		held = true
		maps.DeleteFunc(known, func(oid string, _ link) bool {
			return !slices.ContainsFunc(s.tablespaces(oid), func(dir string) bool { return pgnode.Exists(s.stampPath(dir)) })
		})
	}
	ctx, end := context.WithCancel(context.Background())
	h.instance, h.watch, h.end = instance, watch, end
	h.watching.Go(func() {
		defer end()
		defer watch.Close()
		for wait.Sleep(ctx, linkInterval) == nil && s.Instance() == instance && engine.State(pid) != 0 {
			links := s.links()
			if !held && maps.Equal(links, known) {
				continue
			}
			if err := s.vetLinks(ctx, links, known); errors.Is(err, errShared) {
				s.Opts.Log.Warn("stopping the standby", "reason", err)
				_ = syscall.Kill(pid, syscall.SIGKILL) // which ends the server
				return
			} else if err == nil {
				held, known = false, links
				_ = syscall.Kill(pid, syscall.SIGCONT) // it may have ended
			}
		}
	})
}

// stopAtNewEntry lasts until the file is closed, in whatever process or socket has it.
func stopAtNewEntry(path string, pid int) (*os.File, error) {
	if pid == 0 {
		return nil, errNoSuchProcess
	}
	fd, err := unix.InotifyInit1(unix.IN_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("inotify: %w", err)
	}
	for _, call := range [][2]int{{unix.F_SETOWN, pid}, {unix.F_SETSIG, int(syscall.SIGSTOP)}, {unix.F_SETFL, unix.O_ASYNC}} {
		_, failure := unix.FcntlInt(uintptr(fd), call[0], call[1])
		err = errors.Join(err, failure)
	}
	if err == nil {
		_, err = unix.InotifyAddWatch(fd, path, unix.IN_CREATE)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("inotify on %s: %w", path, err), unix.Close(fd))
	}
	return os.NewFile(uintptr(fd), "inotify"), nil
}

// vetLinks fails with errShared, or else with a reason to try again.
func (s *Server) vetLinks(ctx context.Context, links, known map[string]link) error {
	for oid, l := range links {
		if l == known[oid] || l.place == "" {
			continue
		}
		var err error
		sign := s.foreignEntry(l.place, leadsTo(known, l.place))
		if sign == "" && !leadsTo(known, l.place) {
			sign, err = s.probePlace(ctx, l.place)
		}
		if sign != "" {
			return errors.Join(sharedError(l.place), s.Tools.Write(s.sharedPath(), []byte(sign)), os.Remove(s.DataPath("pg_tblspc", oid)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// inPlace lists what this release of the server has in a tablespace's location.
func (s *Server) inPlace(place string) (dirs []string) {
	entries, _ := os.ReadDir(place) // replay says if it is missing
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), fmt.Sprintf("PG_%d_", s.Tools.Version)) {
			dirs = append(dirs, filepath.Join(place, entry.Name()))
		}
	}
	return dirs
}

// foreignEntry finds something there that this node has not made. Where it has had a link, only a stamp can be told from its own files.
func (s *Server) foreignEntry(place string, linked bool) string {
	for _, dir := range s.inPlace(place) {
		entries, _ := os.ReadDir(dir) // likewise
		for _, entry := range entries {
			path := filepath.Join(dir, entry.Name())
			if path != s.stampPath(dir) && (!linked || strings.HasPrefix(entry.Name(), stampPrefix) && !pgnode.Exists(s.stampPath(dir))) {
				return path
			}
		}
	}
	return ""
}

// probePlace stamps a location that looks empty, and returns a sign that it is shared all the same: the primary may not have stamped it yet.
func (s *Server) probePlace(ctx context.Context, place string) (sign string, err error) {
	for _, dir := range s.inPlace(place) {
		_ = s.makeStamp(dir)                                  // where the agent cannot write, replay cannot either
		if sign := s.foreignEntry(place, false); sign != "" { // another standby has been as quick
			return sign, os.Remove(s.stampPath(dir))
		}
		// A standby that has been detached has no primary to ask, and none to harm.
		if beat := s.Opts.Leader(); beat != nil && beat.Upstream.Name != s.Opts.Name {
			if seen, err := s.sees(ctx, beat.Upstream.SQLAddr, s.stampPath(dir)); err != nil {
				return "", err
			} else if seen {
				return s.stampPath(dir), nil
			}
		}
	}
	return "", nil
}

func (s *Server) sees(ctx context.Context, addr, path string) (seen bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, probePatience)
	defer cancel()
	config, err := s.ConnConfig(addr)
	if err == nil {
		err = pgnode.Once(ctx, config, "select (pg_stat_file("+pgconf.Literal(path)+", true)).size is not null", &seen)
	}
	return seen, err
}

// checkNewTablespaces is for the log that a stopped server has. One that cannot be read is not replayed either.
func (l *ownLog) checkNewTablespaces(ctx context.Context, from cluster.LSN) (shared error) {
	links := l.links()
	_ = l.Dump(ctx, from, wal.Endless, func(line []byte) bool {
		if m := createdLocation.FindSubmatch(wal.ParseRecord(line).Description); m != nil {
			if place := string(m[1]); l.foreignEntry(place, leadsTo(links, place)) != "" {
				shared = sharedError(place)
			}
		}
		return shared == nil
	}, "--rmgr=Tablespace")
	return shared
}
