package mutants

import "testing"

const (
	byExcuses  = "./internal/control TestWhichUnseenCommitsAreExcused"
	bySchedule = "./internal/relay/simulation TestAWriteOutlivesOnly"
	byTables   = "./internal/effects TestWhichTablesAWriteRestsOn/pg18"
	byNames    = "./internal/effects TestWhichStatementsAChangeOfTheSchemaAffects/pg18"
	byLevels   = "./internal/relay TestWhatOfARepeatableReadBlock"
	byLog      = "./test/commit TestAWriteIsReplayedUnlessTheTablesThatItReadHaveChanged/pg18"
)

// basisRules has a mutant for each rule by which a replay is let past others' commits and DDL.
var basisRules = []mutation{
	{"control/sight.go", "int32(writer.XIDs[0]-t.Since) < 0", "false", bySchedule},
	{"control/sight.go", "made&^table.Guarded != 0", "false", byExcuses},
	{"control/sight.go", "oid == 0 || slices.Contains(storage.Members, oid)", "false", byExcuses},
	{"control/sight.go", "range writer.XIDs {", "range writer.XIDs[:1] {", byExcuses},
	{"control/sight.go", "unseen := afterFork || ", "unseen := ", byExcuses},
	{"control/pgservices/touches.go", `"UPDATE" && !keysUpdated`, `"UPDATE"`, byLog},
	{"relay/guard.go", "w.basis.Unguarded()", "_ = st", byLog},
	{"generated/guard.go", "unless(unless(failure, where), isNew)", "yes()", byLog},
	{"effects/counts.go", " && w.usesOnlyKey(table, c.where)", "", byTables},
	{"effects/tables.go", "own.add(w.ifCountMisleads)", "", byTables},
	{"effects/tables.go", "return read[id] != 0", "return read == nil", byTables},
	{"effects/definitions.go", " || st.LooksUp", "", byNames},
	{"effects/definitions.go", " || r.rightsChoose(names, mayName)", "", byNames},
	{"replay/basis.go", "case r.Snapshot:", "case false:", byLevels},
	{"relay/basis.go", " && w.flags&^harmless == 0", " && harmless != 0", byLevels},
}

func TestEachRuleForAReplaysBasisHasItsMutant(t *testing.T) { tryMutants(t, basisRules) }
