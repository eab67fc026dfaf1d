package effects

import (
	"strings"

	"holdfast/internal/shared/sqltext"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// sameOnStandby lists the built-in settings that are part of a session's state,
// or that a standby shares with its primary. Any other may differ there.
var sameOnStandby = setOf(`application_name array_nulls backslash_quote block_size bytea_output
	client_encoding client_min_messages datestyle default_text_search_config extra_float_digits
	idle_in_transaction_session_timeout integer_datetimes intervalstyle is_superuser lc_collate lc_ctype
	lc_monetary lc_numeric lc_time lock_timeout max_function_args max_identifier_length max_index_keys role
	row_security search_path server_encoding server_version server_version_num session_authorization
	session_replication_role standard_conforming_strings statement_timeout timezone timezone_abbreviations
	work_mem xmlbinary xmloption`)

// transactionModes are the settings that never outlast a transaction.
var transactionModes = setOf("transaction_isolation transaction_read_only transaction_deferrable")

// formerNames are still accepted for these settings.
var formerNames = map[string]string{"sort_mem": "work_mem", "vacuum_mem": "maintenance_work_mem"}

func setOf(words string) map[string]bool {
	set := map[string]bool{}
	for word := range strings.FieldsSeq(words) {
		set[word] = true
	}
	return set
}

// settingName returns a setting's name as Setting gives it, if it is known.
func (w *walker) settingName(written string) (string, bool) {
	name := string(w.src.AppendLower(nil, []byte(written)))
	if current, ok := formerNames[name]; ok {
		return current, true
	}
	// A name is kept in the database's encoding, which the client may not share.
	return name, !strings.Contains(name, sqltext.Hole) && (IsASCII(name) || w.comparable() || w.top != nil && w.src.Verbatim)
}

// get notes that the statement reads a setting.
func (w *walker) get(written string) {
	if bound, is := boundName(written); is {
		w.Flags |= PrimaryOnly | TransactionTime // it may name a built-in setting
		w.Gets = append(w.Gets, bound)
		return
	}
	name, known := w.settingName(written)
	if known && !strings.Contains(name, ".") {
		w.GetsOwn = append(w.GetsOwn, name)
	}
	switch {
	case !known:
		get := computedGet(name)
		if w.Flags |= ReadsAnySetting; !strings.Contains(get.Name, ".") {
			w.Flags |= PrimaryOnly | TransactionTime // as above
		}
		w.Gets = append(w.Gets, get)
	case name == "all":
		w.Flags |= PrimaryOnly | TransactionTime | ReadsAnySetting | lists
	case strings.Contains(name, "."):
		w.Gets = append(w.Gets, Setting{Name: name})
	case name == "idle_session_timeout", strings.HasPrefix(name, "log_"), strings.HasPrefix(name, "track_"):
		w.Flags |= PrimaryOnly
		w.Gets = append(w.Gets, Setting{Name: name}) // a backend need not have the session's value
	case transactionModes[name]:
		w.Flags |= PrimaryOnly | TransactionTime
	case name == "statement_timeout":
		w.Flags |= SeesTimeout
	case !sameOnStandby[name]:
		w.Flags |= PrimaryOnly
	}
}

// set notes that the statement changes a setting.
func (w *walker) set(written string, local, reset bool) {
	w.Flags |= PrimaryOnly
	if bound, is := boundName(written); is {
		bound.Local = local
		w.Sets = append(w.Sets, bound)
		return
	}
	name, known := w.settingName(written)
	if !known {
		w.Flags, w.Makes = w.Flags|setsAny, append(w.Makes, name[:asciiPrefix(name)])
	}
	switch {
	case !known && local && strings.Contains(name[:asciiPrefix(name)], "."):
		return // some custom setting, which ends with the transaction
	case !known && local:
		name = "synchronous_commit" // the one that would matter
	case !known:
		w.Flags |= Opaque
		name = "synchronous_commit"
	case name == "seed":
		w.Flags |= Opaque
		return
	}
	// Code may skip its RESET, so only a statement of its own is sure to reset.
	w.Sets = append(w.Sets, Setting{Name: name, Local: local || transactionModes[name], Reset: reset && w.top != nil, Resets: reset && w.top == nil})
	if name == "session_authorization" {
		w.set("role", local, reset) // a SET makes it none
	}
}

func (w *walker) resetAll() {
	if w.top == nil {
		w.Flags |= opaque | ResetsAllInCode.hidden()
	} else {
		w.Flags |= PrimaryOnly | ResetsAll
	}
}

func isolationOf(level string) Isolation {
	if strings.EqualFold(level, "read committed") || strings.EqualFold(level, "read uncommitted") {
		return ReadCommitted
	}
	return Snapshot
}

func (w *walker) setStatement(n *pg.VariableSetStmt) {
	if n.IsLocal {
		w.Flags |= NeedsBlock
	}
	switch n.Kind {
	case pg.VariableSetKind_VAR_RESET_ALL:
		w.resetAll()
		return
	case pg.VariableSetKind_VAR_SET_MULTI:
		w.setModes(n)
		return
	case pg.VariableSetKind_VAR_SET_CURRENT:
		w.get(w.dottedName(n.Name))
	}
	name := w.dottedName(n.Name)
	w.set(name, n.IsLocal, n.Kind == pg.VariableSetKind_VAR_RESET || n.Kind == pg.VariableSetKind_VAR_SET_DEFAULT)
	if w.top != nil && len(w.Sets) == 1 {
		w.top.Assigns = n.Kind == pg.VariableSetKind_VAR_SET_VALUE && !w.Sets[0].Local
		w.top.Conforms = strings.EqualFold(name, DialectSettings[0]) && len(n.Args) == 1 && w.src.resolve(n.Args[0].GetAConst().GetSval().GetSval()) == "on"
	}
	if strings.EqualFold(name, "transaction_isolation") {
		level := ""
		if len(n.Args) == 1 {
			level = w.src.resolve(n.Args[0].GetAConst().GetSval().GetSval())
		}
		w.Isolation = max(w.Isolation, isolationOf(level))
		if n.Kind == pg.VariableSetKind_VAR_RESET {
			w.Flags |= NeedsBlock
		}
	}
}

// dottedName resolves a name whose parts the parser has joined.
func (w *walker) dottedName(name string) string {
	parts := strings.Split(name, ".")
	for i, part := range parts {
		parts[i] = w.src.resolve(part)
	}
	return strings.Join(parts, ".")
}

// setModes analyses SET TRANSACTION and SET SESSION CHARACTERISTICS.
func (w *walker) setModes(n *pg.VariableSetStmt) {
	if n.Name == "SESSION CHARACTERISTICS" {
		for _, mode := range n.Args {
			w.set("default_"+mode.GetDefElem().GetDefname(), n.IsLocal, false)
		}
		return
	}
	w.Flags |= PrimaryOnly | NeedsBlock
	if n.Name == "TRANSACTION SNAPSHOT" {
		w.Isolation = Snapshot
		return
	}
	for _, mode := range n.Args {
		name := mode.GetDefElem().GetDefname()
		w.set(name, true, false)
		if name == "transaction_isolation" {
			w.Isolation = max(w.Isolation, isolationOf(mode.GetDefElem().Arg.GetAConst().GetSval().GetSval()))
		}
	}
}

// stores analyses the SET clause of a role, a database or a routine. The server makes a custom setting just to check it.
func (w *walker) stores(clause *pg.VariableSetStmt) {
	if name := w.dottedName(clause.GetName()); strings.Contains(name, ".") {
		w.set(name, true, false)
		if w.top != nil {
			w.sureSets++
		}
	}
}

func (w *walker) storesAll(options []*pg.Node) {
	for _, option := range options {
		w.stores(option.GetDefElem().GetArg().GetVariableSetStmt())
	}
}

// routineSetting tells whether a routine's SET clause matters after the routine
// has returned. A custom setting stays defined, with an empty value. Those of PL/pgSQL are not custom.
func routineSetting(name string) bool {
	return name == "synchronous_commit" || strings.Contains(name, ".") && !strings.HasPrefix(name, "plpgsql.")
}

// IsTimeout reports whether a setting limits the time of a running statement.
func IsTimeout(name string) bool {
	return name == "statement_timeout" || name == "lock_timeout" || name == "transaction_timeout"
}
