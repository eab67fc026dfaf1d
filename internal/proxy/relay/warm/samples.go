// Package warm chooses the statements with which a standby is made ready to be the primary.
//
// A backend's first statement on a table costs several times what the next does, since it fills the catalog caches.
// A standby parses and plans a write as a primary does, and refuses only to run it. So the successor's idle backends
// are sent samples of what the primary runs most: a Parse and a Bind, with no Execute, in a transaction that is rolled back.
package warm

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

const (
	// The counts of samples lose an eighth in each rankEvery.
	rankEvery = time.Second
	// mostSamples and mostWarmed are for each class.
	mostSamples, mostWarmed = 2048, 512
	largestSample           = 8 << 10
	// A proxy sends warmAtOnce samples to one backend in each Every.
	Every      = 20 * time.Millisecond
	warmAtOnce = 8
	// warmLimit, in milliseconds, ends a wait for a lock.
	warmLimit = "1000"

	notSampled = effects.Outside | effects.Opaque | effects.Unlogged | effects.Holds | effects.Schema | effects.OwnTransaction |
		effects.NeedsBlock | effects.CopyIn
)

// locksRows finds the reads whose Bind a standby refuses.
var locksRows = regexp.MustCompile(`(?i)\bfor\s+(update|share|no\s+key|key\s+share)\b`)

// Sample stands for the statements that use some tables in one way, under one search path.
type Sample struct {
	key             uint64
	settings, parse []byte // messages
	bind            []byte // nil if it is only to be parsed
	judged          effects.Version
	count           float64
	failed          bool
	suspect         bool // it was in a transaction that failed
}

// Samples is a class's.
type Samples struct {
	byKey    map[uint64]*Sample
	ranked   []*Sample
	rankedAt time.Duration
}

// Count notes a use of the sample with that key. If there is none for that version of the catalog, take is asked for one, and may give nil.
func (all *Samples) Count(key uint64, version effects.Version, take func() *Sample) {
	p := all.byKey[key]
	if p == nil && len(all.byKey) < mostSamples || p != nil && p.judged != version {
		fresh := take()
		if fresh == nil {
			return
		}
		if fresh.key = key; p != nil {
			fresh.count = p.count
			*p = *fresh
		} else if p = fresh; all.byKey == nil {
			all.byKey = map[uint64]*Sample{}
		}
		all.byKey[key] = p
	}
	if p != nil {
		p.count++
	}
}

// Suits reports whether a statement of that size runs nothing at its Parse, and means the same on a standby.
func Suits(fx *effects.Statement, size int) bool {
	return fx.Kind == effects.Plain && fx.Flags&notSampled == 0 && !fx.ParseDraws && !fx.Unseen && fx.Kept == nil && size <= largestSample
}

// New returns a sample of such a statement, or nil. values is its Bind after the names. parsing is the session's
// settings that affect parsing, and identity the names of those among them that say who it is.
func New(fx *effects.Statement, st *session.Statement, values []byte, parsing session.Settings, identity []string, version effects.Version) *Sample {
	args := [][]byte{[]byte("true"), []byte("lock_timeout"), []byte(warmLimit)}
	names := slices.DeleteFunc(slices.Collect(maps.Keys(maps.Collect(parsing.All()))), session.Identity)
	for _, name := range append(names, identity...) { // another role may lack the right to make the changes
		if value, has := parsing.Get(name); !effects.IsASCII(value) {
			return nil
		} else if has {
			args = append(args, []byte(name), []byte(value))
		}
	}
	p := &Sample{settings: runUnnamed(probe.Set(len(args)/2, true), args...), parse: st.AppendParse(nil, ""), judged: version}
	// The planner calls functions, and reads settings, to estimate a condition.
	if !fx.RunsCode && (fx.Into != "" || len(fx.Gets) == 0 && fx.Flags&effects.ReadsAnySetting == 0) && !locksRows.Match(st.Text) {
		p.bind = wire.End(append(append(wire.Begin(nil, wire.Bind), 0, 0), values...), 0)
	}
	return p
}

// Rank lists the most used samples, and forgets those that are no longer used, if that is due.
func (all *Samples) Rank(now time.Duration) {
	if len(all.byKey) == 0 || now-all.rankedAt < rankEvery {
		return
	}
	maps.DeleteFunc(all.byKey, func(_ uint64, p *Sample) bool {
		p.count *= 0.875
		return p.count < 0.01
	})
	all.ranked = slices.DeleteFunc(slices.Collect(maps.Values(all.byKey)), func(p *Sample) bool { return p.failed })
	slices.SortFunc(all.ranked, func(a, b *Sample) int { return cmp.Or(cmp.Compare(b.count, a.count), cmp.Compare(a.key, b.key)) })
	all.ranked, all.rankedAt = all.ranked[:min(len(all.ranked), mostWarmed)], now
}

// runUnnamed returns the messages that run a statement, without a Sync.
func runUnnamed(text string, args ...[]byte) []byte {
	messages, _ := (&pgproto3.Bind{Parameters: args}).Encode(session.Own(text).AppendParse(nil, "")) // it fails only for too many
	messages, _ = (&pgproto3.Execute{}).Encode(messages)
	return messages
}

// UsedMoreThan compares two samples' counts.
func (p *Sample) UsedMoreThan(other *Sample) bool { return p.count > other.count }
