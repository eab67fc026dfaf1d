package observe

import (
	"cmp"
	"context"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/postgres/sharing"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wait"
)

// Patroni owns the servers' settings and files, so these agents do not pass ALTER SYSTEM on.
// They do keep reads off a standby that would answer by other settings, and
// make subscriptions wait for the standbys, which is a matter of the catalog.

// settingsReader has the local server's settings that bear on answers.
type settingsReader struct {
	mu       sync.Mutex
	answers  sharing.Answers
	reloaded int64 // as the latest Positions had it
	read     int64 // the same, before the answers were read
}

func (s *settingsReader) last() sharing.Answers {
	s.mu.Lock()
	defer s.mu.Unlock()
	answers := s.answers
	answers.Digest = cmp.Or(answers.Digest, "unknown")
	return answers
}

// digest is empty until the settings have been read after that reload.
func (s *settingsReader) digest(reloaded int64) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.reloaded = reloaded; s.read != reloaded {
		return ""
	}
	return s.answers.Digest
}

// readSettings reads them again after each reload.
func (a *Agent) readSettings(ctx context.Context) {
	s, loaded := &a.settings, ""
	for wait.Sleep(ctx, lookInterval) == nil {
		seen := a.server.latest.Load()
		s.mu.Lock()
		answers, reloaded, current := s.answers, s.reloaded, s.read == s.reloaded
		s.mu.Unlock()
		if !seen.Up || current && seen.loaded == loaded {
			continue
		}
		plain := &pgx.ConnConfig{}
		plain.RuntimeParams = map[string]string{}
		a.server.skipTriggers(plain)
		attempt, cancel := context.WithTimeout(ctx, lookLimit)
		answers, err := answers.Reread(attempt, a.server.admin(), plain.RuntimeParams)
		if cancel(); err != nil {
			a.log.Debug("cannot read the server's settings", "error", err)
			_ = wait.Sleep(ctx, retryInterval) // the loop ends with ctx
			continue
		}
		s.mu.Lock()
		s.answers, s.read, loaded = answers, reloaded, seen.loaded
		s.mu.Unlock()
	}
}

// markUnreadable needs a.mu. A reload of the primary shows in the very reading that a read waits for.
func (a *Agent) markUnreadable(p control.Positions) {
	own := a.settings.digest(p.Reloaded)
	collations := a.settings.last().Collations
	for i, standby := range p.Standbys {
		theirs := a.reports[standby.Name].settings
		exposed := a.reign != nil && a.reign.hints.exposed(standby.Name)
		if exposed || theirs.Digest != "" && theirs.Digest != own || theirs.Collations.Difference(collations) != "" || a.locked(standby.Name) || a.misnamed(standby.Name) != "" {
			p.Standbys[i].Unreadable = true
		}
	}
}

// misnamed says why the primary's report under that name is not of that node's server, or returns "". It needs a.mu.
func (a *Agent) misnamed(name string) string {
	if r := a.reports[name]; !r.Primary && r.StreamsAs != "" && !strings.EqualFold(r.StreamsAs, name) {
		return "Patroni calls it " + r.StreamsAs + "; give each node its name in Patroni"
	}
	return ""
}

// drift says how another node's settings differ from this primary's. It needs a.mu.
func (a *Agent) drift(name string) string {
	own, theirs := a.settings.last(), a.reports[name].settings
	if _, heard := a.heard(name); !heard || name == a.self.Name || a.reign == nil || own.Values == nil || theirs.Values == nil {
		return ""
	}
	return theirs.Drift(own)
}

// servesSubscriptions waits for the epoch, since a server that is refused must not be written to.
func (a *Agent) servesSubscriptions() bool {
	if !a.server.latest.Load().subscribed {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.reign != nil && a.reign.epoch > 0 && a.reign.ctx.Err() == nil
}

// Audit implements server.Auditor.
func (d database) Audit(ctx context.Context, backends int) ([]control.Finding, error) {
	a := d.agent
	findings, err := d.services.Audit(ctx, backends)
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.reign != nil {
		findings = append(findings, a.reign.archiveFindings...)
		if holdup := a.reign.senders.holdup(a.server.latest.Load().rule); holdup != "" {
			findings = append(findings, control.Finding{Severe: true, Text: holdup})
		}
	}
	findings = append(findings, a.slotFindings()...)
	if trouble := a.subscriptions.Trouble(); trouble != nil {
		findings = append(findings, control.Finding{Severe: true, Text: "a subscription's worker that is cancelled can confirm rows that no standby has (" +
			trouble.Error() + "); run the agent beside the server, as its user, and with CAP_SYS_PTRACE if the host restricts ptrace"})
	}
	for _, n := range a.cfg.Nodes {
		if drift := cmp.Or(a.misnamed(n.Name), a.drift(n.Name)); drift != "" {
			findings = append(findings, control.Finding{Severe: true, Text: "the standby " + n.Name + " serves no reads, since " + drift})
		}
	}
	return findings, err
}
