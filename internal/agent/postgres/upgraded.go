package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
)

// pg_upgrade makes a database that is on timeline 1 again, while the archive may still have the old cluster's history files. It keeps the
// agent's role and its comment, so that is where a cluster that archives notes how far its timelines have come. Such a database
// is adopted as if it had been restored to a timeline above those, and the files below it are then another cluster's: see LastForeign.

const (
	// noteInterval is by how many timelines the note may be out of date. Twice that are skipped.
	noteInterval = 50

	noteQuery = `select case when to_regrole('` + engine.AgentRole + `') is not null
  then coalesce(shobj_description(to_regrole('` + engine.AgentRole + `'), 'pg_authid'), '` + noNote + `') end`
	noNote = "timeline 0"

	// skipSignal is the text of recovery.signal and restoringFile in a recovery that only changes the timeline.
	skipSignal = "# Holdfast is skipping the timelines of the cluster that this database came from.\n"
)

// notedTimeline is zero if the note names none.
func notedTimeline(note string) (timeline uint64) {
	_, _ = fmt.Sscanf(note, "timeline %6d", &timeline)
	return timeline
}

// roleNotes is what has been seen of the agent's role on a primary. It belongs to the archive's rounds.
type roleNotes struct {
	instance      string
	note          string // empty if it has to be read
	noteCheckedAt time.Time
	anchoredIn    string // see anchorRole
}

// tendRole is archiver.Hooks.OnPrimary.
func (s *Server) tendRole(ctx context.Context, conn *pgnode.Session, instance string, timeline uint64) error {
	if k := &s.notes; k.instance != instance {
		k.instance, k.note = instance, ""
	}
	return errors.Join(s.noteForUpgrade(ctx, conn, timeline), s.anchorRole(ctx, conn, instance))
}

// noteForUpgrade takes zero for the timeline of a primary that does not archive. It does not wait for the standbys, which may be yet to come.
func (s *Server) noteForUpgrade(ctx context.Context, conn *pgnode.Session, timeline uint64) error {
	k := &s.notes
	if time.Since(k.noteCheckedAt) < pgnode.CheckInterval {
		return nil
	}
	if k.noteCheckedAt = time.Now(); k.note == "" {
		if err := conn.Row(ctx, noteQuery, &k.note); err != nil {
			return err
		}
	}
	if noted := notedTimeline(k.note); noted > 0 && timeline < noted+noteInterval {
		timeline = noted
	}
	note := fmt.Sprintf("timeline %d", timeline)
	if files := s.filesWithSettings(k.note); files != nil {
		note += " with settings in " + strings.Join(files, " and ")
	}
	if note == k.note {
		return nil
	}
	k.note = ""
	return conn.Exec(ctx, "set local synchronous_commit = local; set local lock_timeout = 1000; comment on role "+engine.AgentRole+" is "+pgconf.Literal(note))
}

// takeOverUpgraded does nothing to a database that has never been a cluster's, or is one's as it was.
func (s *Server) takeOverUpgraded(ctx context.Context, control pgnode.ControlData) error {
	if pgnode.Exists(s.DataPath(formatFile)) {
		return nil
	}
	// A refusal is tried again every few seconds, and each question can cost the log a segment.
	if asked, system := &s.asked, control["Database system identifier"]; asked.system != system {
		answers, err := s.askAlone(ctx, noteQuery)
		if err != nil {
			return err
		}
		asked.system, asked.note = system, answers[0]
	}
	note := s.asked.note
	if note == "" || control.Number("Latest checkpoint's TimeLineID") != 1 {
		return nil
	}
	if err := s.keepFormerSettings(ctx, note); err != nil {
		return err
	}
	return s.leaveFormerTimelines(ctx, notedTimeline(note))
}

// leaveFormerTimelines makes a backup of a stopped database that has come from a cluster, so that its recovery ends above that cluster's timelines.
// It spares one of which a base backup has been archived, since a restore of that would not get across the gap.
func (s *Server) leaveFormerTimelines(ctx context.Context, noted uint64) error {
	names, err := s.wal.Files()
	if err != nil || noted == 0 || slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".backup") }) {
		return err
	}
	last := noted + 2*noteInterval
	s.Opts.Log.Info("skipping the timelines that the database may have had before it was upgraded", "last", last)
	if err := errors.Join(s.shelveAdopted(ctx), s.wal.WriteHistories(nil, last)); err != nil {
		return err
	}
	return s.Tools.Write(s.DataPath(recoverySignal), []byte(skipSignal))
}

// skipMark returns skipSignal if that is the file's text.
func (s *Server) skipMark(file string) []byte {
	if text, _ := os.ReadFile(s.DataPath(file)); string(text) == skipSignal {
		return text
	}
	return nil
}

// resumeSkip has an interrupted one run again. It has no target to go past, and no client has written.
func (s *Server) resumeSkip() error {
	if mark := s.skipMark(restoringFile); mark != nil {
		return s.Tools.Write(s.DataPath(recoverySignal), mark)
	}
	return nil
}

// skipSettings are for the server that recovers a backup.
func (s *Server) skipSettings() (settings []string) {
	if s.skipMark(recoverySignal) == nil {
		return nil
	}
	for name, value := range pgconf.Fixed {
		if strings.HasPrefix(name, "recovery_") && value == "" {
			settings = append(settings, name+"=")
		}
	}
	return append(settings, pgconf.EndCommand+"="+unshelveCommand, "restore_command=false", "recovery_target_timeline=current")
}
