package protocol

import (
	"math/rand/v2"
	"testing"
)

// The proxy answers most of these by itself. The rest are keywords, or are cut short, or fail.
const pathItem = `{public|Public|'public'|"other"|'Odd one'|"$user"|'$user'|a$b|'a,b'|t_#|'#t'|data|public|other|` +
	`{'user'|user|'json'|default|''|#|'it''s'|"a""b"|e'x'|<70*n>|'<70*n>'|'a' 'b'|a.b}}`

func newPathProgram(seed uint64) (steps []string) {
	g := generator{rand.New(rand.NewPCG(seed, 3)), nil}
	set := func() string {
		return g.fill("{set|SET SESSION} search_path {=|to} " + pathItem + "{|, " + pathItem + "|/* , */,public}{||;}")
	}
	for i := range 16 {
		steps = append(steps, []string{
			"Query " + set(), "Query " + set(), "Run " + set() + " | Sync", "Run " + set() + " | Run " + set() + " | Sync",
			"Run " + set() + " | Run reset all | Sync", "Run reset all | Run " + set() + " | Sync", "Run " + set() + " | Run select 1/0 | Sync",
			"Close S p | Parse p " + set() + " | Describe S p | Sync", "Call p | Sync", "Query " + set() + "; " + set(),
		}[g.IntN(10)], "Query select current_setting('search_path'), current_schemas(false), source || '' from pg_settings where name = 'search_path'")
		if i%4 == 3 {
			steps = append(steps, g.fill("Query {begin|rollback|commit|discard all|reset search_path|set quote_all_identifiers = on}"))
		}
	}
	return append(steps, "Query rollback", "Query show search_path")
}

func TestSettingTheSearchPath(t *testing.T) {
	eachProgramRig(t, func(t *testing.T, r *rig) {
		n := r.startNeighbours(t)
		for i := range uint64(10 * *effort) {
			p := trial{rig: r, steps: newPathProgram(*seed + i), beforeStep: func(int) { n.swap(t) }}
			n.reset(t)
			if _, problem := p.run(t); problem != "" {
				t.Fatalf("seed %d\n%s", *seed+i, p.describe(problem))
			}
		}
	})
}
