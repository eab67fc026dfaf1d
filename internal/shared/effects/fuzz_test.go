package effects

import (
	"slices"
	"testing"
)

// A snapshot that an analyzer accepts must be safe to use.
func FuzzSnapshot(f *testing.F) {
	const text = "insert into t select f(), nextval('s') from t"
	f.Add(BuildCatalog([]Table{{Name: "t", Sequences: []uint32{20001}}}, []Sequence{{"s", 20001}}, []Function{{"f", writes}}))
	base := SmallAnalyzer(f)
	f.Fuzz(func(t *testing.T, snapshot []byte) {
		_ = new(Store).Replace(snapshot)
		if a, err := base.Update(snapshot); err == nil {
			if statements := Uncached(a, text, Lexing{}); len(statements) != 1 || statements[0].Flags&Writes == 0 {
				t.Fatalf("an INSERT is %+v", statements)
			}
		}
	})
}

// The trees of views and defaults hold users' names and constants, and differ between releases.
func FuzzNodeTree(f *testing.F) {
	f.Add(`{QUERY :commandType 3 :resultRelation 1 :hasForUpdate true :rtable ({RANGETBLENTRY :relid 20000 :selectedCols (b 8) :aliasname a\ \}})}`)
	f.Add(`{COALESCEEXPR :args ({FUNCEXPR :funcid 1 :args ({CONST :consttype 25 :constvalue 5 [ 20 0 0 0 97 ]})} {CONST :constvalue <>})}`)
	f.Add(`{FUNCEXPR :funcid 2 :args ({RELABELTYPE :arg {CONST :consttype 2205 :constvalue 4 [ 33 78 0 0 0 0 0 0 ]}})}`)
	f.Add(`{FUNCEXPR :funcid 2}`)
	known := &builtins{functions: map[uint32]function{1: {name: "current_setting"}, 2: {name: "nextval", volatile: true}, 3: {name: "set_config", volatile: true}}}
	f.Fuzz(func(t *testing.T, tree string) {
		if relations := newLoader(known).readTree(nodeOf(ofRelation, uint32(20001), actRead), []byte(tree)).relations; slices.Contains(relations, 0) {
			t.Fatalf("it reads the relations %v", relations)
		}
	})
}
