package generated

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// anySequence is among the sequences of a statement that may draw on any.
const anySequence = 0

// sequences is where an attempt's backend differs from one that had drawn the kept values itself.
type sequences struct {
	current    map[uint32]string // what currval and lastval must give instead of the backend's answer, or session.Lost
	changes    int               // to that
	unanswered []uint32          // changed by statements that may yet fail
	reached    map[uint32]span

	drawn     []uint32 // those on which the backend may have drawn
	lateDraws []uint32 // and on which a cursor or a deferred trigger still may
	lateReads bool     // one of those may still call currval
	madeUUID7 bool     // one that the backend may have stored would be greater than any that is kept
	madeStamp bool     // the same
}

// span is the least and the greatest kept value of a sequence.
type span struct{ least, most int64 }

func overlap(may, oids []uint32) bool {
	return len(oids) > 0 && slices.ContainsFunc(may, func(oid uint32) bool {
		return oid == anySequence || slices.Contains(oids, oid) || slices.Contains(oids, anySequence)
	})
}

// Admit comes as a statement is executed, and says why the transaction may not go on with it.
func (v *Values) Admit(p *Plan) replay.Cause {
	if p == nil || p.admitted {
		return ""
	}
	if cause := v.refusal(p); cause != "" {
		return cause
	}
	p.admitted, v.passedDoubtful = true, v.passedDoubtful || p.passedDoubtful
	v.passedTime = v.passedTime || p.needsTime
	if v.lends = v.lends || p.lendsClock; p.showsUnkept {
		v.unkept = replay.ShowsGenerated
	}
	v.follow(p)
	return ""
}

// Repeat is Admit for a lock statement, which is not run again and gets the replies that it had.
func (v *Values) Repeat(st *effects.Statement) replay.Cause {
	if v.Skip(); st.Fresh&effects.StoresWallClock != 0 && (v.madeStamp || v.madeUUID7) {
		return replay.ValuesReordered
	}
	return ""
}

// FetchRefusal says why SQL's FETCH may not run the portal of a plan. Only an Execute is admitted, and lent the time.
func (p *Plan) FetchRefusal() replay.Cause {
	switch {
	case p == nil || p.admitted && !p.lendsClock:
		return ""
	case p.keepsTime:
		return replay.HiddenClock
	}
	return replay.ShowsGenerated
}

func (v *Values) refusal(p *Plan) replay.Cause {
	unseen, kept := p.Unseen || p.rest.Unseen, p.keptSequences()
	differs := len(kept) > 0 || len(v.current) > 0
	switch {
	case p.failed:
		return replay.ShowsGenerated
	case v.keepsTime && (unseen || p.rest.Flags&effects.TransactionTime != 0 && !p.lendsClock || p.bindsTime || p.rest.Flags&effects.CopyIn != 0): // its data may say 'now'
		return replay.HiddenClock
	case overlap(v.drawn, kept), overlap(p.rest.Sequences, kept):
		return replay.ValuesReordered
	case (p.keepsUUID7 || p.keepsStamp) && (v.madeUUID7 || p.rest.Fresh&effects.StoresUUID7 != 0), p.keepsStamp && (v.madeStamp || p.makesStamp()):
		return replay.ValuesReordered
	case (p.keepsStamp || p.makesStamp()) && p.At.Statement < len(p.Query.Statements)-1: // the rest of its Query would get another statement_timestamp()
		return replay.HiddenClock
	case differs && (unseen || p.rest.Flags&effects.ReadsSequence != 0), len(kept) > 0 && v.lateReads:
		return replay.HiddenCurrval
	case p.byLastval && len(p.rest.Sequences) > 0: // that may have been another sequence's
		return replay.ShowsGenerated
	case differs && len(p.reads) > 0 && (p.changes != v.changes || !v.answers(p.reads, kept, p.rest.Sequences)):
		return replay.HiddenCurrval
	}
	return ""
}

// makesStamp reports whether the statement may store a stamp that is not kept.
func (p *Plan) makesStamp() bool { return p.rest.Fresh&effects.StoresWallClock != 0 && p.stamp == "" }

// answers reports whether Lent or the backend gives the right values to the calls of a statement. What that keeps and draws itself may come before them or after.
func (q *sequences) answers(reads []read, kept, draws []uint32) bool {
	for _, r := range reads {
		if r.last && len(kept) > 0 || overlap(r.sequences, kept) {
			return false
		}
		for oid, value := range q.current {
			wanted := oid == session.Lastval && r.last || oid != session.Lastval && overlap(r.sequences, []uint32{oid})
			if wanted && (value == session.Lost || overlap(slices.Concat(draws, q.lateDraws), []uint32{oid})) {
				return false
			}
		}
	}
	return true
}

func (q *sequences) follow(p *Plan) {
	rest := p.rest
	if rest.Kind == effects.DiscardSequences {
		for oid := range q.current {
			q.set(oid, "")
		}
	}
	if !p.storesNothing {
		q.drawn, q.madeUUID7 = union(q.drawn, rest.Sequences), q.madeUUID7 || rest.Fresh&effects.StoresUUID7 != 0
		q.madeStamp = q.madeStamp || p.makesStamp()
	}
	if rest.Flags&effects.Deferred != 0 && rest.RunsCode || rest.IsCursor {
		q.lateReads = q.lateReads || rest.Flags&effects.ReadsSequence != 0 || rest.Unseen || rest.IsCursor && len(p.reads) > 0
		q.lateDraws = union(q.lateDraws, rest.Sequences)
	}
	if p.Unseen {
		q.drawn, q.lateReads = union(q.drawn, []uint32{anySequence}), true
	}
	for oid := range q.current {
		if overlap(rest.Sequences, []uint32{oid}) {
			q.set(oid, session.Lost)
		}
	}
	for _, oid := range p.sure {
		q.set(oid, "")
		q.set(session.Lastval, "")
	}
	for i, d := range p.kept {
		value := strconv.FormatInt(d.values[len(d.values)-1], 10)
		q.set(session.Lastval, lostUnless(d.last && len(p.kept) == 1 && len(rest.Sequences) == 0, value))
		shared := slices.ContainsFunc(p.kept[:i], func(other draw) bool { return overlap(other.sequences, d.sequences) })
		for _, oid := range d.sequences {
			q.set(oid, lostUnless(d.last && !shared && len(d.sequences) == 1, value))
		}
		if len(d.sequences) == 1 {
			q.reach(d.sequences[0], span{slices.Min(d.values), slices.Max(d.values)})
		}
	}
}

func union(a, b []uint32) []uint32 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

func lostUnless(known bool, value string) string {
	if known {
		return value
	}
	return session.Lost
}

// set takes no value if the backend has the right one.
func (q *sequences) set(oid uint32, value string) {
	if q.current[oid] == value {
		return
	}
	if q.changes, q.unanswered = q.changes+1, append(q.unanswered, oid); q.current == nil {
		q.current = map[uint32]string{}
	}
	if q.current[oid] = value; value == "" {
		delete(q.current, oid)
	}
}

func (q *sequences) reach(oid uint32, s span) {
	if was, has := q.reached[oid]; has {
		s = span{min(s.least, was.least), max(s.most, was.most)}
	} else if q.reached == nil {
		q.reached = map[uint32]span{}
	}
	q.reached[oid] = s
}

// Kept lists the sequences of which values have been kept.
func (q *sequences) Kept() []uint32 { return slices.Sorted(maps.Keys(q.reached)) }

// Behind takes a reading of a sequence, and reports whether that has yet to issue a kept value.
func (q *sequences) Behind(oid uint32, last int64, descends bool) bool {
	s, has := q.reached[oid]
	return has && (descends && last > s.least || !descends && last < s.most)
}

// Answered follows the last reply to what has been sent.
func (v *Values) Answered() { v.unanswered, v.rewrites, v.lends = v.unanswered[:0], false, false }

// Failed takes the SQLSTATE of an error, which may have come before or after any draw since then.
// It gives a cause if the error may be due to a new text.
func (v *Values) Failed(code string) replay.Cause {
	for _, oid := range v.unanswered {
		v.current[oid] = session.Lost
	}
	if v.lends && (code == "3F000" || code == "42883") { // the database lacks the schema, or it has refused the proof
		v.unkept = replay.HiddenClock
		return v.unkept
	}
	if v.rewrites && (strings.HasPrefix(code, "42") || strings.HasPrefix(code, "0A")) {
		v.unkept = replay.ShowsGenerated
		return v.unkept
	}
	return ""
}

// Differs reports whether the backend's currval or lastval may not be the session's.
func (q *sequences) Differs() bool { return len(q.current) > 0 }

// Lent returns the right values, as the start of a probe.SequenceSetting.
func (q *sequences) Lent() (text string) {
	for oid, value := range q.current {
		if value != session.Lost {
			text += "," + strconv.FormatUint(uint64(oid), 10) + "=" + value
		}
	}
	return text
}

// Left returns the value that the transaction leaves in its session, if that is not the backend's.
func (q *sequences) Left(oid uint32) (value string, differs bool) {
	value, differs = q.current[oid]
	return lostUnless(!overlap(q.lateDraws, []uint32{oid}), value), differs
}
