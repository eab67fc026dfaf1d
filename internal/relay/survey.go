package relay

import (
	"slices"

	"holdfast/internal/effects"
	"holdfast/internal/wire"
)

// survey looks over the whole request, to see whether it is nothing but proven
// reads. It returns false if the session must wait first.
func (s *Session) survey() bool {
	w := s.w
	w.first, w.read, w.short = w.query, false, false
	v := surveyor{s: s, read: s.told != nil && s.hub == nil && !w.distrust && !w.misjudged, short: true}
	if w.block {
		// Under read committed each statement has its own snapshot anyway, so a
		// block that promises not to write can be a series of separate reads.
		begin := w.beginFx
		v.read = v.read && begin.ReadOnly && (begin.Isolation == effects.ReadCommitted ||
			begin.Isolation == effects.DefaultIsolation && !s.defaultsToSnapshot(s.class.snapshotDefault))
	}
	switch {
	case !v.read:
	case w.script.active:
		v.read, v.count = w.script.next == 0, 1
		v.add(w.script.query)
	case !v.batch():
		return false
	}
	w.surveyed, w.read = true, v.read && v.count > 0
	w.lone = !w.read && s.isLoneWrite()
	w.short = w.read && v.short && !w.unstacked && s.r.cfg.StackDepth > 1
	return true
}

// surveyor gathers what a request does.
type surveyor struct {
	s     *Session
	read  bool
	short bool // and it needs nothing of the backend that would make it wait
	count int  // queries
}

func (v *surveyor) add(q *effects.Query) {
	v.short = v.short && (q == v.s.w.first || q.Cost < unstackableCost)
	for i := range q.Statements {
		st := &q.Statements[i]
		v.read = v.read && provenRead(st) && (!v.s.w.block || st.Flags&effects.TransactionTime == 0)
		// Only the first statement's settings can go in the prelude.
		late := slices.ContainsFunc(st.Gets, func(get effects.Setting) bool { return get.Param != 0 })
		v.short = v.short && !late && (q == v.s.w.first || len(st.Gets) == 0 && st.Flags&effects.ReadsAnySetting == 0)
	}
}

// batch surveys extended messages up to their Sync.
func (v *surveyor) batch() bool {
	const maxBatch, maxStackedBatch = 64 << 10, 4 << 10
	s, w := v.s, v.s.w
	parsed := make([][]byte, 0, 8)
	isParsed := func(name []byte) bool {
		return slices.ContainsFunc(parsed, func(p []byte) bool { return string(p) == string(name) })
	}
	unfinished := 0 // portals bound and not run to their end
	for at := w.pos; v.read; {
		n := wire.Size(w.in[at:])
		if n <= 0 || at+n > len(w.in) || at+n-w.pos > maxBatch {
			v.read = false // its end has not come, and anything may precede it
			break
		}
		msg, body := w.in[at:at+n], wire.Body(w.in[at:at+n])
		at += n
		switch msg[0] {
		case wire.Sync:
			v.read = unfinished == 0 || !w.block
			v.short = v.short && at-w.pos <= maxStackedBatch
			return true
		case wire.Parse:
			name, text := body.String(), body.String()
			q := s.analyze(text)
			if q == nil {
				return false
			}
			parsed = append(parsed, name)
			v.add(q)
		case wire.Bind:
			body.String()
			name := body.String()
			unfinished++
			if !isParsed(name) && !v.prepared(name) {
				return false
			}
		case wire.Execute:
			body.String()
			if v.count++; body.Int32() == 0 {
				unfinished--
			}
			v.read = v.read && len(w.portals) == 0
		case wire.Describe:
			kind, name := body.Byte(), body.String()
			if kind == 'S' && !isParsed(name) && !v.prepared(name) {
				return false
			}
		case wire.Close:
		default:
			v.read = false
		}
	}
	return true
}

func (v *surveyor) prepared(name []byte) bool {
	st := v.s.statements.Get(name)
	if st == nil {
		v.read = false
		return true
	}
	q := v.s.effectsOf(st)
	if q == nil {
		return false
	}
	v.add(q)
	return true
}
