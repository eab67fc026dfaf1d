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
	Schema   effects.Version
	Outline  uint64 // see generated.Values
}

type rehearsals struct {
	verdicts map[Kind]*verdict
	running  int
	paidTo   time.Duration // each rehearsal moves this on by rehearseEvery
}

type verdict struct {
	begun, known bool
	waiting      uint64 // the blocks that have ended before it was known
	shape        Shape  // without a Reason if they can be replayed
}

const (
	rehearseEvery = 50 * time.Millisecond
	mostAtOnce    = 1000
	mostVerdicts  = 1 << 14
)

// Ended counts a block of that kind. If that must be rehearsed it calls stage, and returns what the caller is to run and give to Rehearsed.
func (f *Forecast) Ended(k Kind, now time.Duration, stage func() *generated.Rehearsal) *generated.Rehearsal {
	v := f.verdicts[k]
	if v == nil {
		if f.verdicts == nil || len(f.verdicts) >= mostVerdicts {
			f.verdicts = map[Kind]*verdict{}
		}
		v = new(verdict)
		f.verdicts[k] = v
	}
	v.waiting++
	if f.settle(v); v.begun || f.paidTo > now+mostAtOnce*rehearseEvery {
		return nil
	}
	v.begun, f.paidTo = true, max(f.paidTo, now)+rehearseEvery
	r := stage()
	if r != nil {
		f.running++
	}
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
