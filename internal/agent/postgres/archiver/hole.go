package archiver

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

// HoleFile names the last segment that the archive lacks for good. The heartbeats take that to every server,
// so that it is reported until a base backup has made it harmless, whichever server is the primary by then.
const HoleFile = MarkFile + ".hole"

// CopyLabel is that of the base backups by which agents copy a server. Nobody keeps those.
const CopyLabel = "holdfast copy"

func (k *Keeper) readHole() string {
	text, _ := os.ReadFile(k.DataPath(HoleFile)) // there is seldom one
	return strings.TrimSpace(string(text))
}

// saveHole takes "" for none.
func (k *Keeper) saveHole(name string) (err error) {
	switch name {
	case k.hole:
	case "":
		err = errors.Join(pgnode.RemoveIfExists(k.DataPath(HoleFile)), pgnode.SyncDir(k.Opts.DataDir))
	default:
		err = k.Tools.Write(k.DataPath(HoleFile), []byte(name+"\n"))
	}
	if err == nil {
		k.hole = name
	}
	return err
}

// reviewHole is the primary's. A base backup of a standby leaves no trace, so after that the operator deletes the file.
func (k *Keeper) reviewHole() error {
	if k.hole == "" || time.Since(k.reviewedAt) < pgnode.RetryPause {
		return nil
	}
	k.reviewedAt = time.Now()
	place := func(name string) string { return name[min(len(name), 8):min(len(name), wal.SegmentNameLength)] }
	names, err := k.wal.Files()
	mends := func(name string) bool {
		if !strings.HasSuffix(name, ".backup") || place(name) <= place(k.hole) {
			return false
		}
		text, err := os.ReadFile(k.DataPath("pg_wal", name))
		return err == nil && strings.Contains(string(text), "\nSTOP TIME") && !strings.Contains(string(text), "\nLABEL: "+CopyLabel+"\n")
	}
	if !pgnode.Exists(k.DataPath(HoleFile)) || slices.ContainsFunc(names, mends) {
		return k.saveHole("")
	}
	return err
}

// describeHole is empty if the archive is not known to lack anything that no server could give it.
func (k *Keeper) describeHole() string {
	switch {
	case k.hole != "":
		return fmt.Sprintf("the archive lacks log up to %s that no server had, so a restore of an earlier backup ends there; "+
			"take a new base backup, and if that is of a standby, delete %s", k.hole, k.DataPath(HoleFile))
	case len(k.backlog.missing) > 0 && time.Since(k.backlog.since) > pgnode.Patience:
		return fmt.Sprintf("the archive lacks %s, and no server that answers has it", k.backlog.missing[0].Name)
	}
	return ""
}
