package relay

import (
	"slices"

	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// survey looks over the whole request, to see whether it is nothing but proven
// reads. It returns false if the session must wait first.
func (s *Session) survey() bool {
	w := s.w
	w.first, w.read, w.short, w.callsCode, w.joinable = w.query, false, false, false, 0
	if w.first != nil {
		w.shape = s.class.Shape(s.shapeKey(w.first))
	}
	v := surveyor{s: s, read: !w.HasBlock() && s.told != nil && s.hub == nil && !w.misjudged, short: !w.distrust}
	switch {
	case !v.read:
	case w.Script.Active():
		v.read, v.count = w.Script.Next() == 0, 1
		v.add(w.Script.Query())
	case !v.batch() || !v.train():
		return false
	}
	w.surveyed, w.onlyReads = true, v.read && v.count > 0
	w.read = w.onlyReads && !w.distrust
	w.lone = !w.read && s.isLoneWrite()
	w.short = w.read && v.short && !w.unstacked && s.r.cfg.StackDepth > 1
	return true
}

// surveyor gathers what a request does.
type surveyor struct {
	s     *Session
	read  bool
	short bool // and it needs nothing of the backend that would make it wait
	count int  // statements that it prepares or runs
	size  int  // of the input that it has been through
}

func (v *surveyor) add(q *effects.Query) {
	v.short = v.short && (q == v.s.w.first || v.s.class.Shape(q.ShapeID).Quick())
	for i := range q.Statements {
		st := &q.Statements[i]
		v.read, v.s.w.callsCode = v.read && effects.ProvenRead(st), v.s.w.callsCode || st.RunsCode
		// Only the first statement's settings can go in the prelude.
		late := slices.ContainsFunc(st.Gets, func(get effects.Setting) bool { return get.Param != 0 })
		v.short = v.short && !late && (q == v.s.w.first || len(st.Gets) == 0 && st.Flags&effects.ReadsAnySetting == 0)
	}
}

// train counts the short reads that follow one. They take its settings, as the later statements of a batch do.
func (v surveyor) train() bool {
	s, w := v.s, v.s.w
	for n := 0; v.read && v.short && v.count > 0; n++ {
		if w.joinable, v.count = n, 0; v.size == len(w.unread()) || n+1 >= s.r.cfg.StackDepth || !s.mayFormTrain() {
			break
		}
		if !v.batch() {
			return false
		}
	}
	return true
}

// batch surveys extended messages up to their Sync.
func (v *surveyor) batch() bool {
	const maxBatch, maxStackedBatch = 64 << 10, 4 << 10
	s, w := v.s, v.s.w
	parsed := make([][]byte, 0, 8)
	isParsed := func(name []byte) bool {
		return slices.ContainsFunc(parsed, func(p []byte) bool { return string(p) == string(name) })
	}

	size := 0
	for msg := range wire.Messages(w.unread()[v.size:]) {
		if size += len(msg); size > maxBatch || !v.read {
			break
		}
		body := wire.Body(msg)
		switch msg[0] {
		case wire.Sync:
			v.short, v.size = v.short && size <= maxStackedBatch, v.size+size
			return true
		case wire.Parse:
			name, text := body.String(), body.String()
			s.noteParameterTypes(body.Rest)
			q := s.analyze(text)
			if q == nil {
				return false
			}
			parsed, v.count = append(parsed, name), v.count+len(q.Statements)
			v.add(q)
		case wire.Bind:
			body.String()
			name := body.String()
			if !isParsed(name) && !v.prepared(name) {
				return false
			}
		case wire.Execute:
			v.count++
			v.read = v.read && w.portals.empty()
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
	v.read = false // its end has not come, and anything may precede it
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
