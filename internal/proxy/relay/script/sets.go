package script

import (
	"iter"

	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// Division is a Query of nothing but SETs, as the proxy and a backend share it. It is immutable.
type Division struct {
	All     []effects.Statement
	List    []effects.Assignment
	Remote  []effects.Statement // the backend's
	Message []byte              // which runs those
	runs    []int               // of the proxy's, before each of those and after the last
}

// Sets is nil unless Divide has shared the Query.
func (c *Script) Sets() *Division { return c.sets }

// Divide leaves the SETs that have no constant to a backend. It does not if both sides would set one name, since their order would be lost.
func (c *Script) Divide(list []effects.Assignment) {
	stmts := c.query.Statements
	d := &Division{All: stmts, List: list, Message: wire.Begin(nil, wire.Query), runs: []int{0}}
	var inert map[string]bool
	for i, set := range list {
		if set.Value != nil {
			d.runs[len(d.Remote)]++
			continue
		}
		if name := stmts[i].Sets[0].Name; c.analyzer.Inert(name) {
			if inert == nil {
				inert = map[string]bool{}
			}
			inert[name] = true
		}
		d.Remote, d.runs = append(d.Remote, stmts[i]), append(d.runs, 0)
		d.Message = append(append(d.Message, set.Text...), ';')
	}
	for i, set := range list {
		if set.Value != nil && inert[stmts[i].Sets[0].Name] {
			return
		}
	}
	d.Message = wire.End(append(d.Message, 0), 0)
	c.sets = d
}

// RunBefore counts the proxy's SETs that come just before the last so many of the backend's.
func (d *Division) RunBefore(left int) int { return d.runs[len(d.Remote)-left] }

// NamesBefore gives the names in all the proxy's SETs that come before those.
func (d *Division) NamesBefore(left int) iter.Seq[string] {
	return func(yield func(string) bool) {
		for i, ahead := 0, len(d.Remote)-left; ahead > 0 || d.List[i].Value != nil; i++ {
			if d.List[i].Value == nil {
				ahead--
			} else if !yield(d.All[i].Sets[0].Name) {
				return
			}
		}
	}
}
