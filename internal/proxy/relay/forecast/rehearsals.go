package forecast

import (
	"time"

	"holdfast/internal/proxy/generated"
	"holdfast/internal/shared/effects"
)

// Whether a replay could keep a block's generated values takes parsing to tell. So one block is rehearsed, and speaks for all that are like it.

// Kind is what those have in common.
type Kind struct {
	Database string
	Outline  uint64 // see generated.Values
}

type rehearsals struct {
	verdicts map[Kind]*verdict
	running  int
	first    allowance
	again    allowance // after a change of the schema, which seldom bears on them
}

type verdict struct {
	schema       effects.Version // of its latest rehearsal
	begun, known bool
	waiting      uint64 // the blocks that have ended before it was known
	shape        Shape  // without a Reason if they can be replayed
}

const mostVerdicts = 1 << 14

// allowance paces rehearsals, which take a few milliseconds each.
type allowance struct{ paidTo time.Duration }

func (a *allowance) take(now, every time.Duration, mostAtOnce int) bool {
	if a.paidTo > now+time.Duration(mostAtOnce)*every {
		return false
	}
	a.paidTo = max(a.paidTo, now) + every
	return true
}

// isDue takes a rehearsal's allowance. Until there is one, a verdict of an earlier schema stands.
func (f *rehearsals) isDue(v *verdict, schema effects.Version, now time.Duration) bool {
	if !v.begun {
		return f.first.take(now, 50*time.Millisecond, 1000)
	}
	return v.known && v.schema != schema && f.again.take(now, 500*time.Millisecond, 50)
}

// Ended counts a block of that kind. If that must be rehearsed it calls stage, and returns what the caller is to run and give to Rehearsed.
func (f *Forecast) Ended(k Kind, schema effects.Version, now time.Duration, stage func() *generated.Rehearsal) *generated.Rehearsal {
	v := f.verdicts[k]
	if v == nil {
		if f.verdicts == nil || len(f.verdicts) >= mostVerdicts {
			f.verdicts = map[Kind]*verdict{}
		}
		v = new(verdict)
		f.verdicts[k] = v
	}
	var r *generated.Rehearsal
	if f.isDue(v, schema, now) {
		if r = stage(); r != nil {
			f.running++
		}
		*v = verdict{schema: schema, begun: true, known: r == nil, waiting: v.waiting}
	}
	v.waiting++
	f.settle(v)
	return r
}

// Rehearsing reports whether the counts are yet to be complete.
func (f *Forecast) Rehearsing() bool { return f.running > 0 }

// Rehearsed takes one that has run.
func (f *Forecast) Rehearsed(k Kind, r *generated.Rehearsal) {
	f.running--
	for _, q := range r.Steady {
		q.Steady = true
	}
	if v := f.verdicts[k]; v != nil {
		if v.known = true; r.Cause != "" {
			v.shape = Shape{k.Database, r.At.Shape, r.Cause.Explain()}
		}
		f.settle(v)
	}
}

func (f *Forecast) settle(v *verdict) {
	if !v.known {
		return
	}
	if v.shape.Reason != "" && v.waiting > 0 {
		f.add(v.shape, v.waiting)
	}
	v.waiting = 0
}
