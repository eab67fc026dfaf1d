package postgres

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"holdfast/internal/agent/engine"
)

// pg_upgrade makes a database that is on timeline 1 again, while the archive may still have the old cluster's history files. It keeps the
// agent's role and its comment, so that is where a cluster that archives notes how far its timelines have come. Such a database
// is adopted as if it had been restored to a timeline above those, and the files below it are then another cluster's: see lastForeign.

const (
	// noteInterval is by how many timelines the note may be out of date. Twice that are skipped.
	noteInterval = 50

	// notedTimeline is zero if there is no note.
	notedTimeline = `coalesce(substring(shobj_description(to_regrole('` + engine.AgentRole + `'), 'pg_authid') from '^timeline ([0-9]{1,6})$')::int, 0)`

	// skipSignal is the text of recovery.signal and restoringFile in a recovery that only changes the timeline.
	skipSignal = "# Holdfast is skipping the timelines of the cluster that this database came from.\n"
)

// noteTimeline does not wait for the standbys, which may be yet to come.
func noteTimeline(ctx context.Context, conn *session, timeline uint64) error {
	var noted uint64
	if err := conn.row(ctx, "select "+notedTimeline, &noted); err != nil || noted > 0 && timeline < noted+noteInterval {
		return err
	}
	return conn.exec(ctx, fmt.Sprintf("set local synchronous_commit = local; set local lock_timeout = 1000; comment on role %s is 'timeline %d'", engine.AgentRole, timeline))
}

var formerTimeline = regexp.MustCompile(`\bformer = "([1-9]\d*)"`)

// leaveFormerTimelines makes a backup of a stopped database that has come from a cluster, so that its recovery ends above that cluster's timelines.
// It spares one of which a base backup has been archived, since a restore of that would not get across the gap.
func (s *Server) leaveFormerTimelines(ctx context.Context, control controlData) error {
	names, err := s.walFiles()
	backedUp := slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".backup") })
	if err != nil || backedUp || control.number("Latest checkpoint's TimeLineID") != 1 || exists(s.dataPath(formatFile)) {
		return err
	}
	output, err := s.runAlone(ctx, "set search_path = pg_catalog", "select "+notedTimeline+" as former")
	match := formerTimeline.FindSubmatch(output)
	if err != nil || match == nil {
		return err
	}
	noted, _ := strconv.ParseUint(string(match[1]), 10, 32) // six digits
	last := noted + 2*noteInterval
	s.opts.Log.Info("skipping the timelines that the database may have had before it was upgraded", "last", last)
	if err := s.writeHistories(nil, last); err != nil {
		return err
	}
	return s.tools.write(s.dataPath(recoverySignal), []byte(skipSignal))
}

// skipMark returns skipSignal if that is the file's text.
func (s *Server) skipMark(file string) []byte {
	if text, _ := os.ReadFile(s.dataPath(file)); string(text) == skipSignal {
		return text
	}
	return nil
}

// resumeSkip has an interrupted one run again. It has no target to go past, and no client has written.
func (s *Server) resumeSkip() error {
	if mark := s.skipMark(restoringFile); mark != nil {
		return s.tools.write(s.dataPath(recoverySignal), mark)
	}
	return nil
}

// skipSettings are for the server that recovers a backup.
func (s *Server) skipSettings() (settings []string) {
	if s.skipMark(recoverySignal) == nil {
		return nil
	}
	for name, value := range fixed {
		if strings.HasPrefix(name, "recovery_") && value == "" {
			settings = append(settings, name+"=")
		}
	}
	return append(settings, "restore_command=false", "recovery_target_timeline=current")
}
