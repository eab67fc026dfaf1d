package agent

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"holdfast/internal/agent/postgres"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/pgservices"
	"holdfast/internal/shared/wait"
)

// managed is the services of a PostgreSQL server, with what only the agent that runs it knows.
type managed struct {
	*pgservices.Services
	server    *postgres.Server
	published *published
	streamed  streamedArchive
	reloaded  atomic.Int64 // of the latest Positions
}

// Positions implements server.Database. A reload shows in the very reading that a read waits
// for, so no standby serves one between the primary's change of a setting and its own.
func (m *managed) Positions(ctx context.Context) (control.Positions, error) {
	p, err := m.Services.Positions(ctx)
	if err != nil {
		return p, err
	}
	if p.Reloaded != m.reloaded.Load() {
		m.server.Sharing.Reloaded()
		m.reloaded.Store(p.Reloaded)
	}
	p.Miscounts, p.CutsWaits = need(p) > 1, m.server.LacksGate()
	digest, collations := m.server.Sharing.Digest(), m.server.Sharing.Collations()
	reports := m.published.snapshot().Reports
	for i, standby := range p.Standbys {
		report := reports[standby.Name]
		p.Standbys[i].Unreadable = report.Delayed || report.Locked || report.Settings.Digest != "" && report.Settings.Digest != digest ||
			report.Settings.Collations.Difference(collations) != ""
	}
	return p, nil
}

// need is how many senders a commit waits for. One that is on its way out has freed its
// standby's slot and still counts, so with more than one the server's word is not enough.
func need(p control.Positions) (n int) {
	_, _ = fmt.Sscanf(p.Rule, "ANY %d", &n) // zero without standbys
	return n
}

// Barrier implements server.Database. It counts the standbys by name.
func (m *managed) Barrier(ctx context.Context) (control.LSN, error) {
	position, err := m.Services.Barrier(ctx)
	for ; err == nil && m.published.snapshot().Quorum.Need > 1; err = wait.Sleep(ctx, time.Millisecond) {
		p, err := m.Services.Positions(ctx)
		have := slices.DeleteFunc(p.Standbys, func(s control.Standby) bool { return !s.Counts || s.Flushed < position })
		if err != nil || len(have) >= need(p) {
			return position, err
		}
	}
	return position, err
}

func waitsForRestart(setting string) control.Finding {
	return control.Finding{Text: "the new value of " + setting + " waits for a restart"}
}

// longWrite is more than a checkpoint keeps a sound disk busy for.
const longWrite = 10 * time.Second

// Audit implements server.Auditor.
func (m *managed) Audit(ctx context.Context, backends int) ([]control.Finding, error) {
	if stalled := m.server.Unwritten(); stalled > longWrite { // a query might hang
		text := fmt.Sprintf("a write to the disk of agent.dir or of the tables has not returned for %s, so statements that log a message or need that disk hang", stalled.Round(time.Second))
		return []control.Finding{{Severe: true, Text: text}}, nil
	}
	findings, err := m.Services.Audit(ctx, backends)
	if self := m.published.self; self.NonVoter && !m.published.snapshot().Record.Votes(self.Name) { // no failover waits for its replay
		findings = slices.DeleteFunc(findings, func(f control.Finding) bool { return strings.HasPrefix(f.Text, "max_standby_streaming_delay ") })
	}
	findings = append(findings, m.auditEntrance()...)
	silenced, failure := m.server.Silenced(ctx)
	for _, fault := range slices.Concat(m.server.Faults(), silenced, m.streamed.faults()) {
		findings = append(findings, control.Finding{Severe: true, Text: fault})
	}
	pending, unread := m.server.Pending(ctx)
	findings = slices.DeleteFunc(findings, func(f control.Finding) bool { return f == waitsForRestart(postgres.PaddedSetting) })
	for _, name := range pending {
		findings = append(findings, waitsForRestart(name))
	}
	if m.published.snapshot().Self.Slots.Lacks {
		findings = append(findings, control.Finding{Text: "it has no copy of a failover slot, which a failover to it would lose; holdfast status says why"})
	}
	if m.published.snapshot().Record.Trial {
		findings = append(findings, control.Finding{Text: "the cluster is a trial; " + cluster.TrialLimits})
	} else if m.server.RunsAsTrial() {
		findings = append(findings, control.Finding{Severe: true, Text: "its server was started in a trial, and has no archive and no subscriptions until it is restarted"})
	}
	if lack := m.server.Ungated(); lack != "" {
		findings = append(findings, control.Finding{Text: lack})
	}
	if s := m.published.snapshot(); s.Self.Delayed && s.Record.Votes(m.published.self.Name) {
		findings = append(findings, control.Finding{Severe: true, Text: "a failover would end its recovery_min_apply_delay or pause " +
			"(pg_wal_replay_pause), since the cluster needs its vote; a delayed standby takes three other nodes"})
	}
	return findings, cmp.Or(err, failure, unread)
}

// hasOverrides reports whether a standby has had all of this primary's ALTER SYSTEM, or is of a kind that never will.
func (a *Agent) hasOverrides(standby cluster.Report) bool {
	m, ok := a.database.(*managed)
	if !ok || standby.Settings.Digest == "" {
		return true
	}
	bulletin := m.server.Sharing.BulletinID()
	return bulletin != "" && standby.Settings.Knows == bulletin
}
