package mutants

import "testing"

const (
	byExcuses  = "./internal/shared/control TestWhichUnseenCommitsAreExcused"
	bySchedule = "./internal/proxy/relay/simulation TestAWriteOutlivesOnly"
	byTables   = "./internal/shared/effects TestWhichTablesAWriteRestsOn/pg18"
	byNames    = "./internal/shared/effects TestWhichStatementsAChangeOfTheSchemaAffects/pg18"
	byLevels   = "./internal/proxy/relay TestWhatOfARepeatableReadBlock"
	byLog      = "./test/commit TestAWriteIsReplayedUnlessTheTablesThatItReadHaveChanged/pg18"
)

// basisRules has a mutant for each rule by which a replay is let past others' commits and DDL.
var basisRules = []mutation{
	{"shared/control/sight.go", "int32(writer.XIDs[0]-t.Since) < 0", "false", bySchedule},
	{"shared/control/sight.go", "made&^table.Guarded != 0", "false", byExcuses},
	{"shared/control/sight.go", "oid == 0 || slices.Contains(storage.Members, oid)", "false", byExcuses},
	{"shared/control/sight.go", "range writer.XIDs {", "range writer.XIDs[:1] {", byExcuses},
	{"shared/control/sight.go", "unseen := afterFork || ", "unseen := ", byExcuses},
	{"shared/control/pgservices/touches.go", `"UPDATE" && !keysUpdated`, `"UPDATE"`, byLog},
	{"proxy/relay/tenure/guard.go", "b.Unguarded()", "_ = st", byLog},
	{"proxy/generated/guard.go", "unless(unless(failure, where), isNew)", "yes()", byLog},
	{"shared/effects/counts.go", " && w.usesOnlyKey(table, c.where)", "", byTables},
	{"shared/effects/tables.go", "own.add(w.ifCountMisleads)", "", byTables},
	{"shared/effects/tables.go", "return read[id] != 0", "return read == nil", byTables},
	{"shared/effects/definitions.go", " || st.LooksUp", "", byNames},
	{"shared/effects/definitions.go", " || r.rightsChoose(names, mayName)", "", byNames},
	{"proxy/replay/basis.go", "case r.Snapshot:", "case false:", byLevels},
	{"proxy/relay/basis.go", " && w.flags&^harmless == 0", " && harmless != 0", byLevels},
}

func TestEachRuleForAReplaysBasisHasItsMutant(t *testing.T) { tryMutants(t, basisRules) }
