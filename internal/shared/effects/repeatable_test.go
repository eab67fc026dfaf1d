package effects_test

import (
	"slices"
	"strings"
	"testing"

	pg "github.com/pganalyze/pg_query_go/v6"

	. "holdfast/internal/shared/effects"
)

// otherNodes says why each of the parser's other kinds of node is in no list of what a replay may meet.
var otherNodes = map[string]string{
	"it chooses rows by chance": `CurrentOfExpr RangeTableSample`,
	"it is judged one by one": `AlterDatabaseSetStmt AlterRoleSetStmt AlterRoleStmt ClusterStmt ConstraintsSetStmt CopyStmt CreateRoleStmt DropRoleStmt
		GrantRoleStmt LockStmt PrepareStmt ReindexStmt`,
	"it reaches beyond the transaction": `AlterDatabaseRefreshCollStmt AlterDatabaseStmt AlterSubscriptionStmt AlterSystemStmt CheckPointStmt
		CreateForeignTableStmt CreateSubscriptionStmt CreateTableSpaceStmt CreatedbStmt DropSubscriptionStmt DropTableSpaceStmt DropdbStmt
		ImportForeignSchemaStmt`,
	"it is only a part of a command": `AccessPriv AlterTableCmd Constraint CreateOpClassItem FunctionParameter ObjectWithArgs PartitionBoundSpec
		PartitionCmd PartitionElem PartitionSpec PublicationObjSpec PublicationTable ReplicaIdentityStmt RoleSpec SinglePartitionSpec StatsElem
		TableLikeClause TriggerTransition VacuumRelation`,
	"the grammar of a statement never makes it": `Aggref AlternativeSubPlan ArrayCoerceExpr ArrayExpr CallContext CaseTestExpr CoerceToDomain
		CoerceToDomainValue CoerceViaIO CollateExpr ConvertRowtypeExpr DistinctExpr FieldSelect FieldStore FromExpr FuncExpr InferenceElem
		InlineCodeBlock IntList JsonConstructorExpr JsonExpr JsonTablePath JsonTablePathScan JsonTableSiblingJoin MergeAction NextValueExpr
		NullIfExpr OidList OnConflictExpr OpExpr PLAssignStmt Param PartitionRangeDatum Query RTEPermissionInfo RangeTblEntry RangeTblFunction
		RangeTblRef RawStmt RelabelType RowCompareExpr RowMarkClause ScalarArrayOpExpr SetOperationStmt SortGroupClause SubPlan SubscriptingRef
		TableFunc TableSampleClause TargetEntry Var WindowClause WindowFunc WindowFuncRunCondition WithCheckOption`,
}

func TestEachKindOfNodeHasBeenJudgedForAReplay(t *testing.T) {
	judged := ListedNodes()
	for _, kinds := range otherNodes {
		judged = append(judged, strings.Fields(kinds)...)
	}
	kinds, fields := []string{"Node"}, (&pg.Node{}).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		kinds = append(kinds, string(fields.Get(i).Message().Name()))
	}
	for _, kind := range kinds {
		if i := slices.Index(judged, kind); i < 0 {
			t.Errorf("nothing says what a replay of a %s depends on", kind)
		} else {
			judged = slices.Delete(judged, i, i+1)
		}
	}
	if len(judged) > 0 {
		t.Errorf("these are listed twice, or are no nodes: %v", judged)
	}
}

func TestEachBuiltinFunctionHasBeenJudgedForAReplay(t *testing.T) {
	unmet := ListedInputs()
	for _, version := range []int{15, 18} {
		for _, r := range execute(t, connect(t, fixtureFor(t, version).DSN),
			`select distinct proname, provolatile = 'i' or 'internal'::regtype = any(proargtypes), proretset from pg_proc where oid < 16384`) {
			name, immutable, returnsSet := string(r[0]), string(r[1]) == "t", string(r[2]) == "t"
			unmet = slices.DeleteFunc(unmet, func(listed string) bool { return listed == name })
			if returnsSet && !SetFunctions[name] && InputFlags(name, false) == 0 && BuiltinEffects(name, false)&Outside == 0 {
				t.Errorf("%s returns a set on %d", name, version)
			}
			// These are volatile, and so not understood unless they are listed.
			onlyForTheServer := strings.HasPrefix(name, "binary_upgrade_") || strings.HasPrefix(name, "RI_FKey_") || name == "pg_stop_making_pinned_objects" ||
				strings.HasPrefix(name, "plpgsql_")
			if !immutable && !onlyForTheServer && !HasInput(name) {
				t.Errorf("nothing says what %s depends on, which is not immutable on %d", name, version)
			}
		}
	}
	if len(unmet) > 0 {
		t.Errorf("no server has %v", unmet)
	}
}

// No supported server has one, so the test relabels a function.
func TestAnUnlistedStableFunctionBarsAReplay(t *testing.T) {
	conn, _ := fixtureFor(t, 18).newDatabase(t, "")
	execute(t, conn, `update pg_proc set provolatile = 's' where proname = 'factorial'; create table t (a numeric, b numeric default factorial(3))`)
	a := AnalyzerOf(t, load(t, conn))
	for text, want := range map[string]Dependency{
		"insert into t (a, b) values (factorial(3), 1)": OnChance, "insert into t (a) values (1)": OnChance, "insert into t (a, b) values (abs(1), 1)": OnOwnRows,
	} {
		if got := a.Analyze([]byte(text), Lexing{}).Statements[0].Dependency; got != want {
			t.Errorf("%s has dependency %d, want %d", text, got, want)
		}
	}
}
