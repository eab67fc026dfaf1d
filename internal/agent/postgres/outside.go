package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/cluster"
)

// A server that has been a primary without the agent has a log that no epoch accounts for. Its position may
// outrank the cluster's, or pass for a part of it, and it may hold the only copy of what was written meanwhile.

// lastStartFile is where PostgreSQL keeps its last command line. Backups leave it out.
const lastStartFile = "postmaster.opts"

// disowned is a whole database whose timeline no epoch has claimed.
const disowned stage = "disowned"

// mayFound reports whether this node can bring any database along, since no other has one of the cluster's.
func mayFound(r cluster.Record) bool { return r.Epoch == 0 || len(r.Members) == 1 }

// ranOutside reports whether somebody else was the last to start the server, and as a primary.
func (s *Server) ranOutside() bool {
	line, err := os.ReadFile(s.DataPath(lastStartFile))
	return err == nil && !pgnode.Exists(s.DataPath(pgnode.StandbySignal)) && !strings.Contains(string(line), `"restart_after_crash=off"`)
}

// takeBack decides about a stopped server that ranOutside, and reports whether it counts as a database.
func (s *Server) takeBack(ctx context.Context) (bool, error) {
	record, err := s.Opts.Record(ctx)
	if err != nil {
		return false, err
	}
	switch timelines, err := s.wal.HistoryFiles(); {
	case err != nil:
		return false, err
	case mayFound(record) && s.mayAdopt():
		return true, s.adopt(ctx)
	case mayFound(record):
		return true, s.shelveAdopted(ctx)
	case !s.mayAdopt() && slices.Max(append(timelines, 1)) > record.Claimed:
		return false, s.disown("the database was restored from a backup")
	}
	return false, s.errFounded("was run without the agent, and may hold writes that the cluster lacks")
}

func (s *Server) errFounded(what string) error {
	return fmt.Errorf("%s %s; to make it the cluster's database, stop all agents, and delete everything else in every agent.dir and data_dir; "+
		"to give it up, empty it", s.Opts.DataDir, what)
}

// toldToLead reports whether the agent has promoted the running server, or has begun to.
func (s *Server) toldToLead() bool {
	text, _ := os.ReadFile(s.ServerPath("role.conf")) // a running server has one
	return !strings.Contains(string(text), role{}.standbyNames())
}

// disown keeps a database out of elections until it has been compared with the primary's.
func (s *Server) disown(why string) error {
	s.Opts.Log.Warn(why + ", and will be copied afresh")
	return s.writeProgress(progress{Stage: disowned, Saved: s.readProgress().Saved, Promoted: why == promotedByHand})
}

const promotedByHand = "the standby was promoted behind the agent's back"

// inspectUnfinished lets a cluster be founded on a disowned database, which may be the last one.
// A new cluster would create a database over anything else, so that must be what an earlier attempt has left.
func (s *Server) inspectUnfinished(ctx context.Context) (cluster.Found, error) {
	if err := s.Stop(ctx); err != nil || s.isAttempt(ctx) {
		return cluster.Found{}, err
	}
	switch record, err := s.Opts.Record(ctx); {
	case err != nil:
		return cluster.Found{}, err
	case record.Epoch == 0 && s.readProgress().Stage == disowned:
		return cluster.Found{HasData: true}, errors.Join(s.strayServer(), s.finishData())
	case record.Claimed == 0:
		return cluster.Found{}, fmt.Errorf("the agent was interrupted while it created or copied a database; if %s is another directory, or holds another database now, delete %s; "+
			"a copy that was not finished is of no use, and must be emptied", s.Opts.DataDir, s.unfinishedPath())
	}
	return cluster.Found{}, nil
}

// isAttempt reports whether the data directory is empty, or has been begun by initdb and never used.
func (s *Server) isAttempt(ctx context.Context) bool {
	if entries, _ := os.ReadDir(s.Opts.DataDir); !slices.ContainsFunc(entries, s.isContent) {
		return true
	}
	if !pgnode.Exists(s.LogDir()) || pgnode.Exists(s.DataPath(lastStartFile)) || pgnode.Exists(s.DataPath(pgnode.StandbySignal)) || s.isBackup() {
		return false
	}
	control, _ := s.ControlData(ctx) // initdb writes it late
	return control.Number("Latest checkpoint's TimeLineID") <= 1 && !s.mayAdopt()
}
