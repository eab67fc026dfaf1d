package postgres

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/agent/postgres/wal"
)

// holeFile names the last segment that the archive lacks for good. The heartbeats take that to every server,
// so that it is reported until a base backup has made it harmless, whichever server is the primary by then.
const holeFile = archivedFile + ".hole"

// copyLabel is that of the base backups by which agents copy a server. Nobody keeps those.
const copyLabel = "holdfast copy"

func (s *Server) readHole() string {
	text, _ := os.ReadFile(s.DataPath(holeFile)) // there is seldom one
	return strings.TrimSpace(string(text))
}

// saveHole takes "" for none.
func (s *Server) saveHole(name string) (err error) {
	switch name {
	case s.archive.hole:
	case "":
		err = errors.Join(pgnode.RemoveIfExists(s.DataPath(holeFile)), pgnode.SyncDir(s.Opts.DataDir))
	default:
		err = s.Tools.Write(s.DataPath(holeFile), []byte(name+"\n"))
	}
	if err == nil {
		s.archive.hole = name
	}
	return err
}

// reviewHole is the primary's. A base backup of a standby leaves no trace, so after that the operator deletes the file.
func (s *Server) reviewHole() error {
	k := &s.archive
	if k.hole == "" || time.Since(k.reviewedAt) < pgnode.RetryPause {
		return nil
	}
	k.reviewedAt = time.Now()
	place := func(name string) string { return name[min(len(name), 8):min(len(name), wal.SegmentNameLength)] }
	names, err := s.wal.Files()
	mends := func(name string) bool {
		if !strings.HasSuffix(name, ".backup") || place(name) <= place(k.hole) {
			return false
		}
		text, err := os.ReadFile(s.DataPath("pg_wal", name))
		return err == nil && strings.Contains(string(text), "\nSTOP TIME") && !strings.Contains(string(text), "\nLABEL: "+copyLabel+"\n")
	}
	if !pgnode.Exists(s.DataPath(holeFile)) || slices.ContainsFunc(names, mends) {
		return s.saveHole("")
	}
	return err
}

// describeHole is empty if the archive is not known to lack anything that no server could give it.
func (s *Server) describeHole() string {
	switch k := &s.archive; {
	case k.hole != "":
		return fmt.Sprintf("the archive lacks log up to %s that no server had, so a restore of an earlier backup ends there; "+
			"take a new base backup, and if that is of a standby, delete %s", k.hole, s.DataPath(holeFile))
	case len(k.backlog.missing) > 0 && time.Since(k.backlog.since) > pgnode.Patience:
		return fmt.Sprintf("the archive lacks %s, and no server that answers has it", k.backlog.missing[0].name)
	}
	return ""
}
