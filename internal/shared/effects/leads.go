package effects

import (
	"slices"
	"strings"

	"holdfast/internal/shared/sqltext"
)

// A statement comes to an object by its bare name, by a qualified name, or by another object's reference. The first is on the
// search path, and so is whatever an object there refers to in its own schema. An analysis notes where the rest may be.

// leads is where a text may use objects, whatever the session's search path.
type leads struct {
	words    []string // those of the schemas' names
	anywhere bool
	spelt    bool // the text changes the path to something that it spells, perhaps in a constant that the cache leaves out
	asOthers bool // some code runs as another role
}

// leadNotes is what an analysis has found of that so far.
type leadNotes struct {
	leads
	callers map[nodeID]string // the schema of the functions that have each body, or "" if they are in several
	ofCode  map[nodeID]*leads // of the nodes whose code has been analysed
}

// mostLeads is how many words are worth keeping.
const mostLeads = 256

// name notes the schemas that a text spells, beside one that is in the footprint whenever it counts.
func (l *leads) name(text, beside string) {
	if l.anywhere || text == beside {
		return
	}
	words, complete := appendWords(make([]string, 0, 8), text)
	l.anywhere = !complete
	l.add(words, beside)
}

func (l *leads) add(words []string, beside string) {
	var given []string
	if !onAnyPath(beside) {
		given, _ = appendWords(make([]string, 0, 4), beside)
	}
	for _, word := range words {
		if !l.anywhere && !slices.Contains(given, word) && !slices.Contains(l.words, word) {
			l.words, l.anywhere = append(l.words, strings.Clone(word)), len(l.words) == mostLeads
		}
	}
}

// qualifier takes a token that stands ahead of a dot.
func (l *leads) qualifier(s *sqltext.Scanner, t sqltext.Token) {
	if t.IsName() && !l.anywhere && !s.Is(t, l.words...) {
		l.name(s.Name(t), "")
	}
}

// read takes a text that is about to be analysed.
func (l *leads) read(s sqltext.Scanner) {
	if !slices.Contains(s.Text[s.Pos:], '.') {
		return
	}
	var before sqltext.Token
	for t := s.Code(); t.Kind != sqltext.End && t.Kind != sqltext.Bad; before, t = t, s.Code() {
		if s.Is(t, ".") {
			l.qualifier(&s, before)
		}
	}
}

// noteLeads takes a unit that a statement reaches, and the node there, if it has one.
func (a *analysis) noteLeads(u *unit, n *node) {
	l, c := &a.leads, a.catalog
	if l.anywhere || c.schemas == nil {
		return
	}
	home := c.homeOf(u)
	refer := func(id nodeID) {
		switch to := c.unit(id); {
		case to == nil || to == u || to.ID == databaseUnit:
		case id.kind() == ofBody:
			if l.callers == nil {
				l.callers = map[nodeID]string{}
			}
			if other, called := l.callers[id]; called && other != home {
				l.callers[id] = ""
			} else {
				l.callers[id] = home
			}
		default:
			there := c.homeOf(to)
			l.anywhere = l.anywhere || there == ""
			l.name(there, home)
		}
	}
	if refer(u.Also); n == nil {
		return
	}
	for _, id := range n.Uses {
		refer(id)
	}
	l.asOthers = l.asOthers || n.runsAsOwner()
	if function := u.node(u.ID); function != nil {
		for _, s := range function.Switches {
			if l.asOthers = l.asOthers || s.Name == "role" || HasUser(s.Value); s.Name == "search_path" {
				l.name(s.Value, home)
			}
		}
	}
}

// noteCode takes the leads of a node's code.
func (l *leadNotes) noteCode(id nodeID, code *leads) {
	if len(code.words) == 0 && !code.anywhere && !code.asOthers {
		return
	}
	if l.ofCode == nil {
		l.ofCode = map[nodeID]*leads{}
	}
	l.ofCode[id] = code
}

// noteSteering takes all the statements of a text.
func (l *leads) noteSteering(statements []Statement) {
	runsCode := false
	for i := range statements {
		st, last := &statements[i], i == len(statements)-1
		steers, plainly := st.SteersByText()
		switch {
		case st.Splices, !last && st.Kind == Execute, steers && (!last || st.RunsCode) && (!plainly || st.steersByParameter()):
			l.anywhere = true
		case steers && (!last || st.RunsCode), !last && st.Validates:
			l.spelt = true
		}
		runsCode, l.asOthers = runsCode || st.RunsCode, l.asOthers || st.Flags&Defines == Defines
	}
	l.asOthers = l.asOthers && runsCode
}

// settledLeads sums the notes up.
func (a *analysis) settledLeads() leads {
	l := a.leads.leads
	for id, code := range a.leads.ofCode {
		home := a.leads.callers[id]
		if u := a.catalog.unit(id); u != nil && id.kind() != ofBody {
			home = a.catalog.homeOf(u)
		}
		l.anywhere, l.asOthers = l.anywhere || code.anywhere, l.asOthers || code.asOthers
		l.add(code.words, home)
	}
	if l.anywhere {
		l.words = nil
	}
	return l
}
