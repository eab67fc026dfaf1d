package postgres

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"holdfast/internal/agent/loggate"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/cluster"
)

// A former primary may have to start with no fork to hold its pages against. So they are held against the end
// of its log, which is known once that has been replayed. The rules are told, and the server keeps its vote.

// lookupPatience is for all questions to the catalog, whose tables a lost transaction may have locked.
const lookupPatience = 2 * time.Second

// pageCheck is on the disk from before such a start, which ends all other signs that the server was a primary.
type pageCheck struct {
	PageSize int64              `json:",omitempty"`
	Files    []string           `json:",omitempty"` // until they have been read
	Emptied  []string           `json:",omitempty"` // likewise; see emptiedFiles
	Cut      loggate.Truncation `json:",omitzero"`  // likewise
	Ahead    cluster.LSN        `json:",omitempty"` // afterwards, until the log has come so far
	Proof    string             `json:",omitempty"` // a file that is ahead, and known to be a table's
}

func (s *Server) pageCheckPath() string { return s.ServerPath("pages") }

func (s *Server) readPageCheck() (c pageCheck, due bool) {
	text, err := os.ReadFile(s.pageCheckPath())
	return c, err == nil && json.Unmarshal(text, &c) == nil
}

func (s *Server) writePageCheck(c pageCheck) error {
	text, _ := json.Marshal(c) // it has only numbers and text
	return s.Tools.Write(s.pageCheckPath(), text)
}

// planPageCheck chooses the files before replay changes their times.
func (l *ownLog) planPageCheck(ctx context.Context) error {
	if !l.Led {
		return l.forgetTruncation() // a rewind leaves it
	}
	emptied, err := l.emptiedFiles(ctx)
	if err != nil {
		return err
	}
	return l.writePageCheck(pageCheck{PageSize: l.PageSize, Files: l.recentTables(), Emptied: emptied, Cut: loggate.LastTruncation(l.Opts.DataDir)})
}

func (s *Server) forgetTruncation() error {
	return pgnode.RemoveIfExists(s.DataPath(loggate.TruncationNote))
}

// pagesAhead is Ahead and Torn of cluster.Settled, for a detached server whose log ends there.
func (s *Server) pagesAhead(ctx context.Context, end cluster.LSN) (ahead cluster.LSN, torn string, err error) {
	c, due := s.readPageCheck()
	if !due {
		return 0, "", nil
	}
	if c.Files != nil {
		logged, all := s.pagesBeyond(ctx, c.Files, c.PageSize, end)
		if err := s.noteBeyond(all); err != nil {
			return 0, "", err
		}
		for _, name := range c.Emptied {
			logged[name] = end + 1 // at least
		}
		// On a later timeline the note's position would mean nothing.
		if err := cmp.Or(s.forgetTruncation(), pgnode.SyncDir(s.Opts.DataDir)); err != nil {
			return 0, "", err
		}
		cut := c.Cut
		if c = s.newestInUse(ctx, logged); cluster.LSN(cut.Record) > end {
			c.Ahead, c.Proof = max(c.Ahead, cluster.LSN(cut.Record)), cut.File
		}
	}
	switch {
	case ctx.Err() != nil:
		return 0, "", ctx.Err()
	case c.Ahead <= end:
		return 0, "", pgnode.RemoveIfExists(s.pageCheckPath())
	case c.Proof != "":
		torn = fmt.Sprintf("%s has a change that its pg_wal has lost; put back a newer pg_wal or restore a backup, "+
			"or accept damaged tables by deleting %s and restarting its agent", c.Proof, s.pageCheckPath())
	}
	s.Opts.Log.Warn("some tables are ahead of the log, whose disk must have come back old", "tables", c.Ahead.String(), "log", end.String())
	return c.Ahead, torn, s.writePageCheck(c)
}

// newestInUse passes over what a rewrite has left that never committed, since its pages did not wait for their records.
func (s *Server) newestInUse(ctx context.Context, newest map[string]cluster.LSN) (c pageCheck) {
	ctx, cancel := context.WithTimeout(ctx, lookupPatience)
	defer cancel()
	for _, name := range slices.SortedFunc(maps.Keys(newest), func(a, b string) int { return cmp.Compare(newest[b], newest[a]) }) {
		kind, err := s.relationKind(ctx, name)
		if kind != "" || err != nil {
			c.Ahead = max(c.Ahead, newest[name])
		}
		// A sound index can be ahead too: a hash index grows without a flush of its record.
		if slices.Contains([]string{"r", "t", "m"}, kind) {
			c.Proof = name
			break
		}
	}
	return c
}

// relationKind is the relkind of the relation that has that file, or empty if none has.
func (s *Server) relationKind(ctx context.Context, name string) (kind string, err error) {
	database, file, _ := strings.Cut(parseRelationFile(name).relation, "/")
	path, config := strings.Split(name, "/"), s.Login.Copy()
	tablespace := cmp.Or(map[string]string{"base": "1663", "global": "1664"}[path[0]], path[1])
	if path[0] != "global" {
		err := pgnode.Once(ctx, s.Login, fmt.Sprintf("select coalesce((select datname from pg_database where oid = %s), '')", database), &config.Database)
		if err != nil || config.Database == "" {
			return "", err
		}
	}
	err = pgnode.Once(ctx, config, fmt.Sprintf("select coalesce((select relkind::text from pg_class where oid = pg_filenode_relation(%s, %s)), '')", tablespace, file), &kind)
	return kind, err
}
