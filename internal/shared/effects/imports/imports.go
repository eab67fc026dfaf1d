// Package imports tells what a server's library can do to settings, by the symbols that it takes from the server.
// No label of a function vouches for that. See journal/c-code-and-settings.md.
package imports

import (
	"bytes"
	"debug/elf"
	"io"
	"regexp"
	"slices"
	"strings"
)

// Reach is what a library's code may do.
type Reach struct {
	Sets    bool     // change a setting or the seed, itself or through code that it chooses as it runs
	Defines bool     // define settings of its own
	Names   []string // if it defines none, the custom settings that it may read by a constant name
	Keeps   bool     // if it defines none, change and read settings by names that it computes
}

// Any is the reach of a library that cannot be read.
var Any = Reach{Sets: true, Defines: true}

func oneOf(patterns string) *regexp.Regexp {
	return regexp.MustCompile("^(?:" + strings.Join(strings.Fields(patterns), "|") + ")$")
}

var (
	setters = oneOf(`SetConfigOption set_config_\w+ SetPGVariable ExecSetVariableStmt ProcessGUCArray ResetAllOptions RestoreGUCState
		AtEOXact_GUC DiscardCommand SetCurrentRoleId SetSessionAuthorization setseed`)
	readers = oneOf(`GetConfigOption\w* GetPGVariable show_config_by_name\w* find_option get_guc_variables`)
	// runners take SQL, an expression or a function's OID. A call by FunctionCall2Coll or the like needs one of
	// them first, unless it is of a type's or an index's own function, which is judged by itself.
	runners = oneOf(`SPI_(?:connect|exec|prepare|cursor)\w* Oid\w*Call\w* fmgr_\w*info fmgr_info_cxt fmgr_sql fmgr_builtins \w*ProcessUtility\w*
		\w*Executor(?:Start|Run)\w* Portal(?:Start|Run)\w* Exec(?:Init|Prepare|Eval|Build|Check|Constraints|Simple|Insert|[ABI][RS])\w* ExecuteQuery ExecuteCallStmt ExecuteDoStmt
		evaluate_expr eval_const_expressions estimate_expression_value expression_planner\w* \w*planner pg_plan_quer\w+ domain_check\w*
		TupleDescGetAttInMetadata \w*CopyFrom\w* DoCopy \w+_to_xml\w* ts_stat\d tsquery_rewrite_query \w+_hook`)
	// loaders lead to code whose imports are not seen here.
	loaders  = oneOf(`dlm?open dlv?sym load_file load_external_function lookup_external_function find_rendezvous_variable`)
	definers = oneOf(`DefineCustom\w+Variable MarkGUCPrefixReserved EmitWarningsOnPlaceholders`)
	// runtimes know nothing of the server.
	runtimes = oneOf(`(?:lib(?:c|m|dl|rt|pthread|gcc_s|stdc\+\+)|libc\.musl-\w+|ld-[\w-]+)\.so[.\d]*`)

	customName = oneOf(`[A-Za-z_]\w*(?:\.[A-Za-z_]\w*)+`)
	partOfName = oneOf(`[\w%]+\.(?:[\w.]*%[\w.%]+|[\w.]*\.)? %\w+\.[\w.]+`)
	sourceFile = oneOf(`.*\.(?:[chly]|cc|[ch]pp)`)
)

// Read examines a library.
func Read(file io.ReaderAt) (Reach, error) {
	f, err := elf.NewFile(file)
	if err != nil {
		return Any, err
	}
	symbols, err := f.DynamicSymbols() // ImportedSymbols leaves out the weak ones
	if err != nil {
		return Any, err
	}
	needed, err := f.ImportedLibraries()
	if err != nil {
		return Any, err
	}
	takes := func(kind *regexp.Regexp) bool {
		return slices.ContainsFunc(symbols, func(s elf.Symbol) bool { return s.Section == elf.SHN_UNDEF && kind.MatchString(s.Name) })
	}
	if takes(loaders) || slices.ContainsFunc(needed, func(name string) bool { return !runtimes.MatchString(name) }) {
		return Any, nil
	}
	reach := Reach{Sets: takes(setters) || takes(runners), Defines: takes(definers)}
	if constants := f.Section(".rodata"); constants != nil && !reach.Defines && takes(readers) {
		data, err := constants.Data()
		if err != nil {
			return Any, err
		}
		computes := false
		for text := range bytes.SplitSeq(data, []byte{0}) {
			if customName.Match(text) && !sourceFile.Match(text) {
				reach.Names = append(reach.Names, strings.ToLower(string(text)))
			}
			computes = computes || partOfName.Match(text)
		}
		reach.Keeps = takes(setters) && (computes || reach.Names == nil)
	}
	return reach, nil
}
