package agent

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"holdfast/internal/agent/engine"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/wait"
)

const (
	carryInterval = 2 * time.Millisecond
	// carryPatience is how long a voter beyond the quorum is waited for, unless its word is needed.
	carryPatience = time.Second
)

// Carry implements server.Carrier, for a server without a gate. With one, the statement has waited already.
func (m *managed) Carry(ctx context.Context) error {
	m.server.Sharing.EndAlterSystem()
	return m.carry(ctx, engine.Proposal{})
}

// Permit implements server.Carrier.
func (m *managed) Permit() error { return m.server.Sharing.PermitAlterSystem() }

// carry returns once a quorum has the primary's overrides. Each election hears from a node of that quorum, as it does
// for a commit. But any voter can win with the longest log, so none may refuse a new value.
func (m *managed) carry(ctx context.Context, p engine.Proposal) error {
	current := map[string]bool{} // the bulletins that have all that was stored or proposed before the call
	for began := time.Now(); ; {
		if id := m.server.Sharing.BulletinID(); id != "" {
			current[id] = true
		}
		s := m.published.snapshot()
		missing, awaited := s.Quorum.Need, []string{}
		for _, member := range s.Record.Members {
			r := s.Reports[member.Name]
			knows := current[r.Settings.Knows] || r.Settings.Digest == "" && r.Streaming
			// One that streams has yet to settle, and so to read what it votes with.
			if r.Streaming && r.Trusted && knows && slices.Contains(s.Quorum.Standbys, member.Name) {
				missing--
			}
			if member.Name == m.published.self.Name || !s.Record.Votes(member.Name) || knows || len(p.Settings) == 0 {
				continue
			}
			if current[r.Settings.Heard] {
				if name := refusedBy(r, p); name != "" {
					return fmt.Errorf("%s %w %s", member.Name, engine.ErrRefusedSetting, name)
				}
			} else if p.NeedsAll || r.Streaming && time.Since(began) < carryPatience {
				awaited = append(awaited, member.Name)
			}
		}
		if s.Serving && len(current) > 0 && missing <= 0 && len(awaited) == 0 {
			return nil
		}
		if err := wait.Sleep(ctx, carryInterval); err != nil {
			return fmt.Errorf("too few standbys have stored it (no word from %v): %w", awaited, err)
		}
	}
}

func refusedBy(r cluster.Report, p engine.Proposal) string {
	for name := range strings.FieldsSeq(r.Settings.Refused) {
		if slices.Contains(p.Settings, name) {
			return name
		}
	}
	return ""
}
