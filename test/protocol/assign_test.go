package protocol

import (
	"math/rand/v2"
	"testing"
)

// The proxy keeps the first kind of SET to itself, and sends a backend the others. Some of those fail.
var assignmentSQL = []string{
	"set {|session }app.{a|b|c} {=|to} {'v#'|#|''}",
	"set {App.A|app . b|app.c} = 'w#'{| /* ; */}",
	`set {app.a|app.b|"App.C"} = {on|-#|#.0|0#|'it''s'}`,
	"set {work_mem = '#MB'|application_name = n#|lock_timeout = '#0s'|role clerk|role none|time zone #|schema 'p#'|names 'LATIN#'|datestyle = SQL}",
	"set {work_mem = much|missing = 1|role bob|log_statement = 'all'|port = 1|plpgsql.print_strict_params = on|" +
		"transaction_isolation = 'read committed'|transaction_read_only = on|synchronous_commit = off|session authorization alice}",
}

// newAssignments returns a program that is mostly strings of SETs.
func newAssignments(seed uint64) (steps []string) {
	g := generator{rand.New(rand.NewPCG(seed, 2)), assignmentSQL}
	for range 12 {
		steps = append(steps, "Query "+g.fill("{|;}set app.{a|b|c} = #; ")+g.several(g.sql, g.fill("{; |;;}"))+g.fill("{|;| -- end|; set app.b = #}"),
			g.fill("Query {"+observeSQL+"|{begin|savepoint x|rollback to x|commit|rollback|reset all}|"+observeSQL+"}"))
	}
	return append(steps, "Query commit", "Query "+observeSQL)
}

func TestStringsOfSetsWhileBackendsChangeHandsOrBreak(t *testing.T) {
	eachProgramRig(t, func(t *testing.T, r *rig) {
		n := r.startNeighbours(t)
		for i := range uint64(15 * *effort) {
			p := trial{rig: r, steps: newAssignments(*seed + i), beforeStep: func(int) { n.swap(t) }}
			n.reset(t)
			if _, problem := p.run(t); problem != "" {
				t.Fatalf("seed %d\n%s", *seed+i, p.describe(problem))
			}
		}
		n.leave()
		for i := range uint64(15 * *effort) {
			random, disarm := rand.New(rand.NewPCG(*seed+i, 1)), func() {}
			p := trial{rig: r, steps: newAssignments(*seed + i), beforeStep: func(step int) {
				if step%8 == 2 {
					disarm()
					disarm = severWhenFired(r.tap.CutAny(random.IntN(20)))
				}
			}}
			_, problem := p.run(t)
			if disarm(); problem != "" {
				t.Fatalf("seed %d, with cuts\n%s", *seed+i, p.describe(problem))
			}
		}
	})
}
