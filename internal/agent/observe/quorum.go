package observe

import (
	"context"
	"regexp"
	"slices"
	"strings"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/server"
	"holdfast/internal/shared/wait"
)

// The server's word that a commit has waited proves nothing here. Patroni may have emptied
// synchronous_standby_names, or set it to *, which any consumer of the log meets, and the
// server counts connections. So a position is safe only once every standby that the setting
// names has flushed it. Those are the ones that Patroni may promote.

// barrierPause spaces the looks at a barrier that the server has let go too soon.
const barrierPause = 5 * time.Millisecond

var ruleWord = regexp.MustCompile(`"(?:[^"]|"")*"|[^\s,()]+`)

// ruleWords lists the names in a value of synchronous_standby_names, in lower case.
func ruleWords(rule string) (words []string) {
	for _, word := range ruleWord.FindAllString(ruleCount.ReplaceAllString(rule, ""), -1) {
		words = append(words, strings.ToLower(strings.ReplaceAll(strings.TrimSuffix(strings.TrimPrefix(word, `"`), `"`), `""`, `"`)))
	}
	slices.Sort(words)
	return slices.Compact(words)
}

// required is the number of standbys that must have a position. Under * it is never met.
func required(rule string) int { return max(1, len(ruleWords(rule))) }

// countNamed lets only the standbys count that the rule gives by name.
func countNamed(p control.Positions, rule string) {
	named := ruleWords(rule)
	for i, s := range p.Standbys {
		at := slices.Index(named, strings.ToLower(s.Name))
		if p.Standbys[i].Counts = at >= 0 && s.Name != "*"; at >= 0 {
			named = slices.Delete(named, at, at+1)
		}
	}
}

// quorumHas returns what all the standbys that count have flushed, or zero if they are too few.
func quorumHas(p control.Positions, flushed func(control.Standby) control.LSN) control.LSN {
	var ends []control.LSN
	for _, s := range p.Standbys {
		if s.Counts {
			ends = append(ends, min(flushed(s), p.Flushed))
		}
	}
	if p.Rule == "" || len(ends) < required(p.Rule) {
		return 0
	}
	return slices.Min(ends)
}

// database is the local server as the proxies' services see it.
type database struct {
	services
	agent *Agent
}

type services interface {
	server.Database
	server.Auditor
	server.Triggered
	server.Tallier
	server.CommitLister
	server.Reserver
	server.Subscriber
	server.Contested
}

// Positions counts the named standbys. In an open epoch, none counts until a majority of
// the agents has stored their names, by which the next primary will be judged.
func (d database) Positions(ctx context.Context) (control.Positions, error) {
	a := d.agent
	p, err := a.db.ClaimedPositions(ctx)
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.reign != nil && err == nil {
		p.Standbys = a.reign.senders.limit(p)
	}
	a.markUnreadable(p)
	countNamed(p, p.Rule)
	switch r := a.reign; {
	case err != nil:
	case r == nil:
		return p, control.ErrNotServing
	case quorumOf(p.Rule) == 0:
		r.end(errNoWait)
	case r.epoch == 0:
	case p.Rule != r.watermark.Rule || len(r.witnesses) < a.majority():
		countNamed(p, "")
	default:
		r.noteSafe(safeRecord(p))
	}
	return p, err
}

// Barrier waits for the named standbys too.
func (d database) Barrier(ctx context.Context) (control.LSN, error) {
	position, err := d.services.Barrier(ctx)
	for ; err == nil; err = wait.Sleep(ctx, barrierPause) {
		p, err := d.Positions(ctx)
		if err != nil || quorumHas(p, func(s control.Standby) control.LSN { return s.Flushed }) >= position {
			return position, err
		}
	}
	return 0, err
}
