package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"holdfast/internal/agent/engine"
	"holdfast/internal/cluster"
)

// A restore follows the latest timeline in the archive. So a trial of a backup that archives where its source does
// leads every later restore away from the real cluster. An adoption that may be such a trial stops before it has archived anything.

// sourcePatience is how long a server of the backup's cluster gets to answer.
const sourcePatience = 2 * time.Second

// spareSourcesArchive comes before a stopped database that some cluster has run gets this one's password.
func (s *Server) spareSourcesArchive(ctx context.Context) error {
	if !exists(s.dataPath(formatFile)) && !s.isUpgraded() {
		return nil
	}
	args, err := s.privateArgs(ctx)
	if err != nil {
		return err
	}
	a, err := s.openArchive(ctx, args)
	if err != nil {
		return err
	}
	if a == nil {
		return s.withdrawOffers()
	}
	defer os.RemoveAll(a.dir)
	// Each look costs the log a segment, and the archive a file.
	from := s.readOrigin()
	grounds := fmt.Sprint(a.command, s.readArchivers(), from)
	if k := &s.archive; k.trial != nil && k.trialGrounds == grounds {
		return k.trial
	}
	why, err := s.mayBeTrial(ctx, from, !from.stated || exists(s.dataPath(archiversFile)))
	if err != nil {
		return err
	} else if why == "" {
		return a.checkTimeline(ctx, args)
	}
	if apart, err := a.isApart(ctx); apart || err != nil {
		return err
	}
	s.archive.trialGrounds, s.archive.trial = grounds, fmt.Errorf("%s comes from a cluster that %s, and would spoil its restores by writing to its archive; "+
		"for a trial, turn archive_mode off, or name another archive and its restore_command in agent.settings; "+
		"to replace that cluster, stop it for good, use its secret, and make %s an empty file", s.opts.DataDir, why, s.dataPath(originFile))
	return s.archive.trial
}

// spareSourcesSubscriptions disables those of a possible trial, which would take rows from the slots that its source reads.
func (s *Server) spareSourcesSubscriptions(ctx context.Context) error {
	if !exists(s.dataPath(formatFile)) && !s.isUpgraded() && s.archive.asked.note == "" {
		return nil
	}
	names, err := s.askAlone(ctx, "select string_agg(subname, ', ') from pg_subscription where subenabled")
	if err != nil || names[0] == "" {
		return err
	}
	why, err := s.mayBeTrial(ctx, s.readOrigin(), true)
	if why == "" {
		return err
	}
	s.opts.Log.Warn("disabling the subscriptions, since the database comes from a cluster that "+why+"; enable them if that is gone for good", "subscriptions", names[0])
	_, err = s.runAlone(ctx, "update pg_catalog.pg_subscription set subenabled = false")
	return err
}

// isUpgraded reports whether the database that is being adopted was made by pg_upgrade from one that archived.
func (s *Server) isUpgraded() bool { return s.skipMark(restoringFile) != nil }

// withdrawOffers keeps the recovery's timeline out of an archive that is turned on later.
func (s *Server) withdrawOffers() (err error) {
	offers, _ := filepath.Glob(s.statusPath("*", ready)) // fails only on a bad pattern
	for _, path := range offers {
		err = errors.Join(err, s.setStatus(strings.TrimSuffix(filepath.Base(path), ready), done))
	}
	return err
}

// mayBeTrial says why the database's cluster may live on, if it may. With needsProof, it does unless something shows that it is being replaced.
func (s *Server) mayBeTrial(ctx context.Context, from origin, needsProof bool) (string, error) {
	answers, err := s.askAlone(ctx, "select rolpassword from pg_authid where rolname = "+literal(engine.AgentRole), systemQuery)
	if err != nil {
		return "", err
	}
	// That of an early release cannot be compared.
	if verifier := answers[0]; strings.HasPrefix(verifier, verifierPrefix) && !verifies(verifier, s.opts.AgentPassword) {
		return "has another secret", nil
	}
	former := from.addresses
	for _, addr := range former {
		config, err := s.connConfig(addr)
		if err != nil {
			continue
		}
		var system string
		attempt, cancel := context.WithTimeout(ctx, sourcePatience)
		err = once(attempt, config, systemQuery, &system)
		if cancel(); err == nil && (system == answers[1] || s.isUpgraded()) {
			return "still runs at " + addr, nil
		}
	}
	if !needsProof || from.isGone() {
		return "", ctx.Err()
	}
	if !from.stated {
		return "did not record where it runs", nil
	}
	// Silence proves nothing. But a cluster that takes the place of one of those servers is meant to replace them.
	record, err := s.opts.Record(ctx)
	if err == nil && len(former) > 0 && !slices.ContainsFunc(record.Members, func(m cluster.Member) bool { return slices.Contains(former, m.SQLAddr) }) {
		return "may still run at " + strings.Join(former, ", "), nil
	}
	if from.host != thisHost() {
		return "may still run at the same addresses on another network", nil
	}
	return "", cmp.Or(err, ctx.Err())
}

const systemQuery = "select system_identifier::text from pg_control_system()"

var firstSegment = regexp.MustCompile(`^START WAL LOCATION: .* \(file ([0-9A-F]{24})\)`)

// sourcesFiles names some that the source's archive would have. One that was moved or has expired may have no history file.
func (s *Server) sourcesFiles() (names []string, err error) {
	label, _ := os.ReadFile(s.dataPath("backup_label.old")) // a copy of a stopped server has none
	if match := firstSegment.FindSubmatch(label); match != nil {
		names = append(names, string(match[1]))
	}
	timelines, err := s.historyFiles()
	if err != nil || len(timelines) == 0 {
		return names, err
	}
	history, err := s.readHistory(timelines[len(timelines)-1])
	for _, fork := range slices.Backward(history) {
		names = append(names, filepath.Base(s.historyPath(fork.Epoch)))
	}
	if len(history) > 1 && history[1].Epoch > 2*noteInterval && s.isUpgraded() { // see leaveFormerTimelines
		names = append(names, filepath.Base(s.historyPath(history[1].Epoch-1-2*noteInterval)))
	}
	return names, err
}

// isApart reports whether the archive is seen not to be the source's: the restore_command in agent.settings finds what archive_command
// has just stored, and none of the source's files. The backup's own command proves nothing, since it may read a copy of that archive.
func (a *archiveAccess) isApart(ctx context.Context) (bool, error) {
	names, err := a.sourcesFiles()
	if err != nil || a.restore == "" || len(names) == 0 {
		return false, err
	}
	for _, name := range names {
		if found, err := a.run(ctx, a.restore, name); found || err != nil {
			return false, err
		}
	}
	if a.command == "" { // a library stores no test file, so agent.settings is taken at its word
		return true, nil
	}
	stored, err := a.storeProbe(ctx)
	if err != nil {
		return false, err
	}
	return a.run(ctx, a.restore, stored)
}
