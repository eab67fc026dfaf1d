package mutants

import (
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"holdfast/internal/tools/testkit"
)

var kill = flag.Bool("kill", false, "run the tests on each mutant of a rule, which takes ten minutes")

// The tests that must fail, by the package and the start of the name.
const (
	byUnit       = "./internal/proxy/generated "
	bySimulation = "./internal/proxy/relay/simulation TestKeptIDs"
	byFailover   = "./test/commit TestReplayKeepsGeneratedValues/pg18/"
	byStamps     = "./test/commit TestWhatIsMadeAnewDiffers/pg18/"
	byForms      = "./test/commit TestReplayFindsValuesWithinReplies/pg18/"
)

// mutation takes a rule out of a file under internal.
type mutation struct{ file, rule, without, caught string }

// valueRules has a mutant for each rule by which a replay keeps generated values.
var valueRules = []mutation{
	{"proxy/generated/values.go", "e.end > 0 && e.end <= told", "e.end > 0", bySimulation},
	{"proxy/generated/admit.go", "v.current[oid] = session.Lost", "_ = oid", byUnit + "TestAnError"},
	{"proxy/generated/admit.go", "!descends && last < s.most", "false", byUnit + "TestOnlyWhat"},
	{"proxy/generated/admit.go", "case overlap(v.drawn, kept), ", "case ", byFailover + "an_unseen_draw"},
	{"proxy/generated/admit.go", ", overlap(p.rest.Sequences, kept):", ":", byFailover + "an_unseen_draw_beside"},
	{"proxy/generated/admit.go", "unseen || p.rest.Flags&effects.ReadsSequence != 0", "unseen", byFailover + "a_function's_lastval"},
	{"proxy/generated/admit.go", ", len(kept) > 0 && v.lateReads:", ":", byFailover + "a_deferred"},
	{"proxy/generated/admit.go", "p.byLastval && len(p.rest.Sequences) > 0", "false", byFailover + "lastval_may_be"},
	{"proxy/generated/admit.go", " || overlap(slices.Concat(draws, q.lateDraws), []uint32{oid})", "", byFailover + "lastval_beside"},
	{"proxy/generated/admit.go", " || p.rest.Flags&effects.TransactionTime != 0 && !p.lendsClock", "", byFailover + "a_trigger's_time"},
	{"proxy/generated/admit.go", " || p.bindsTime", "", byFailover + "the_parameter_now"},
	{"proxy/generated/admit.go", "if v.rewrites && ", "if false && ", byFailover + "no_right"},
	{"proxy/generated/insert.go", "row[i], in.fills = clone(expression), true", "row[i] = clone(expression)", byFailover + "an_unseen_default"},
	{"proxy/generated/insert.go", `== "excluded" &&`, `== "" &&`, byFailover + "an_upsert_uses"},
	{"proxy/generated/insert.go", "return !in.table.Triggered()\n", "return true\n", byFailover + "an_upsert's_trigger"},
	{"proxy/generated/insert.go", "case in.table.MayReplace(name), ", "case ", byFailover + "a_trigger_replaces"},
	{"proxy/generated/insert.go", "(in.query == nil || s.inFrom) && len(values) != len(sources)", "false", byFailover + "some_rows_were"},
	{"proxy/generated/tree.go", "'one row too many'", "null", byFailover + "a_trigger_sends"},
	{"proxy/generated/readback.go", "matches[i] && in.has(row, key, keys[i])", "keys != nil", byFailover + "another_key"},
	{"proxy/generated/readback.go", "limit > int64(e.selected)", "limit > 0", byFailover + "one_of_two"},
	{"proxy/generated/readback.go", " && tree.GetUpdateStmt() == nil", "", byFailover + "changed_since"},
	{"proxy/generated/readback.go", "!in.leavesAlone(tree, st, columns) || ", "", byFailover + "overwritten"},
	{"proxy/generated/readback.go", " && in.onlyScalars(slices.Concat(n.TargetList, n.SortClause))", "", byFailover + "an_empty_set"},
	{"proxy/generated/readback.go", " && in.names(n.UpdateStmt.Relation)", "", byFailover + "a_view_moves"},
	{"proxy/generated/readback.go", "Relation) && !st.RunsCode", "Relation)", byFailover + "a_trigger_moves"},
	{"proxy/generated/readback.go", " || in.table.CodeMayChange(e.Query)", "", byFailover + "a_function_moves"},
	{"proxy/generated/readback.go", `!strings.Contains(set.Name, ".")`, `strings.Contains(set.Name, "path")`, byFailover + "another_time_zone"},
	{"proxy/generated/readback.go", "known && offset == 0", "known && offset >= 0", byFailover + "the_new_row_is_skipped"},
	{"proxy/generated/readback.go", "all = all && in.has(row, place, v)", "all = all && (row > 0 || in.has(row, place, v))", byFailover + "as_many_rows"},
	{"proxy/generated/admit.go", "v.madeStamp || p.makesStamp())", "p.makesStamp())", byStamps + "an_unseen_stamp_came"},
	{"proxy/generated/admit.go", " || p.makesStamp()):", "):", byStamps + "an_unseen_stamp_beside"},
	{"shared/effects/stamps.go", ` && replacesField(body, column)`, " && false", byStamps + "a_trigger_replaces"},
	{"shared/effects/stamps.go", "returnsOld(body) || ", "", byStamps + "a_trigger_returns"},
	{"proxy/generated/admit.go", "len(p.Query.Statements)-1:", "0:", byStamps + "the_rest_of_its_Query"},
	{"shared/control/pgservices/clock.go", "pg_trigger_depth() = 1 and ", "", byStamps + "a_cascade"},
	{"proxy/generated/form.go", " && slices.Equal(cuts, shortest.FindSubmatchIndex(text))", " && shortest != nil", byForms + "a_text_that_can"},
	{"proxy/generated/form.go", `c.name != "" && lastCalled(fields, c.name) == i`, `c.name != ""`, byForms + "a_key_that_comes"},
	{"proxy/generated/form.go", `!bytes.HasPrefix(v.data, []byte("0"))`, "false", byForms + "a_text_that_is"},
	{"proxy/generated/expression.go", "if b.sparse {", "if false {", byForms + "a_key_that_is_removed"},
	{"proxy/generated/trace.go", " && at.merges:", " && false:", byForms + "a_merged"},
	{"proxy/generated/trace.go", "if unsure {", "if unsure && false {", byForms + "a_column_named"},
	{"proxy/generated/source.go", "len(values) > 1 || loose || ", "len(values) > 1 || loose && false || ", byForms + "some_of_an_update"},
	{"proxy/generated/source.go", "!slices.ContainsFunc(s.sequences, m.scope.Descends)", "true", byForms + "a_descending"},
	{"proxy/generated/insert.go", "slices.Contains(sources, nil) || ", "", byForms + "given_and_drawn"},
	{"proxy/generated/admit.go", "v.madeUUID7 || p.rest", "p.rest", byForms + "an_unseen_uuidv7"},
	{"shared/effects/clockcalls.go", `return s.Name == "search_path" })`, "return false })", byForms + "a_trigger_with_its_own"},
	{"shared/effects/clockcalls.go", ` && !s.Is(before, ".")`, " && before != t", byForms + "a_trigger_that_names"},
	{"shared/effects/clockcalls.go", "f.Traits&AsksSchema != 0 || ", "", byForms + "a_trigger_that_asks"},
	{"shared/effects/clockcalls.go", "f.Flags&defersCode != 0 || ", "", byForms + "a_deferred_trigger's_time"},
	{"proxy/generated/plan.go", "p.mayConvert || p.bindsTime", "p.bindsTime", byFailover + "a_computed_now"},
	{"proxy/relay/currval/request.go", "text = r.Values.Lent() + ", "text = ", byFailover + "currval"},
}

func TestEachRuleForGeneratedValuesHasItsMutant(t *testing.T) { tryMutants(t, valueRules) }

func tryMutants(t *testing.T, all []mutation) {
	root, err := filepath.Abs("../..")
	testkit.Must(t, err)
	for _, m := range all {
		pkg, name, _ := strings.Cut(m.caught, " ")
		t.Run(filepath.Base(name), func(t *testing.T) {
			file, dir := filepath.Join(root, "internal", m.file), t.TempDir()
			text, err := os.ReadFile(file)
			if testkit.Must(t, err); strings.Count(string(text), m.rule) != 1 {
				t.Fatalf("%s should have %q once", m.file, m.rule)
			}
			if !*kill {
				return
			}
			mutant, overlay := filepath.Join(dir, "mutant.go"), filepath.Join(dir, "overlay.json")
			replace, err := json.Marshal(map[string]any{"Replace": map[string]string{file: mutant}})
			testkit.Must(t, err)
			testkit.Must(t, os.WriteFile(overlay, replace, 0o600))
			testkit.Must(t, os.WriteFile(mutant, []byte(strings.Replace(string(text), m.rule, m.without, 1)), 0o600))
			command := testkit.Command(t, "go", "test", pkg, "-count=1", "-run", name)
			command.Dir, command.Env = root, append(os.Environ(), "GOFLAGS=-overlay="+overlay) // for the test's own build of the proxy too
			if output, _ := command.CombinedOutput(); !strings.Contains(string(output), "--- FAIL: "+name) {
				t.Errorf("the mutant has survived:\n%s", output)
			}
		})
	}
}
