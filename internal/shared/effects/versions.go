package effects

import "strings"

// What the parser and the reader of stored trees know is fixed, and the server's version is not.

// keywordSince gives the version in which a word stopped being free to name a function or a table.
// An older server takes json_value(a, b) for a call, where the parser would see syntax of its own.
var keywordSince = byName(map[int]string{
	16: `json_array json_arrayagg json_object json_objectagg system_user`,
	17: `json json_exists json_query json_scalar json_serialize json_table json_value merge_action`,
})

// onlyAName tells whether a word that has just been scanned, in lower case, is a keyword to the parser but not to the server.
func (w *writer) onlyAName(word []byte) bool {
	if server := w.catalog.Server; server == 0 || keywordSince[string(word)] <= server {
		return false
	}
	ahead := w.Scanner
	return string(word) != "json" || ahead.PeekByte() == '(' // version 16 has IS JSON and FORMAT JSON
}

// knownNodes are the nodes of stored trees that do nothing beyond what treeReader finds in their fields.
var knownNodes = setOf(`AGGREF ALIAS ARRAYCOERCEEXPR ARRAYEXPR BOOLEANTEST BOOLEXPR CASEEXPR CASETESTEXPR CASEWHEN
	COALESCEEXPR COERCETODOMAIN COERCETODOMAINVALUE COERCEVIAIO COLLATEEXPR COMMONTABLEEXPR CONST CONVERTROWTYPEEXPR
	CTECYCLECLAUSE CTESEARCHCLAUSE DISTINCTEXPR FIELDSELECT FIELDSTORE FROMEXPR FUNCEXPR GROUPINGFUNC GROUPINGSET
	INFERENCEELEM JOINEXPR JSONBEHAVIOR JSONCONSTRUCTOREXPR JSONEXPR JSONFORMAT JSONISPREDICATE JSONRETURNING
	JSONTABLEPATH JSONTABLEPATHSCAN JSONTABLESIBLINGJOIN JSONVALUEEXPR MERGEACTION MERGESUPPORTFUNC MINMAXEXPR
	NAMEDARGEXPR NOTIFYSTMT NULLIFEXPR NULLTEST ONCONFLICTEXPR OPEXPR PARAM QUERY RANGETBLENTRY RANGETBLFUNCTION
	RANGETBLREF RELABELTYPE RETURNINGEXPR ROWCOMPAREEXPR ROWEXPR ROWMARKCLAUSE RTEPERMISSIONINFO SCALARARRAYOPEXPR
	SETOPERATIONSTMT SETTODEFAULT SORTGROUPCLAUSE SQLVALUEFUNCTION SUBLINK SUBSCRIPTINGREF TABLEFUNC TABLESAMPLECLAUSE
	TARGETENTRY VAR WINDOWCLAUSE WINDOWFUNC XMLEXPR`)

// nodeEffects gives what a node of a stored tree does because of its kind.
// One that a later version has added may reach any table or function by ways of its own.
func nodeEffects(tag string) Flags {
	switch {
	case tag == "NOTIFYSTMT":
		return Notifies.hidden()
	case !knownNodes[tag]:
		return Unknown
	}
	return 0
}

// namesFunction tells whether a field of a stored node, known or not, holds the OID of a function.
func namesFunction(field string) bool {
	return strings.HasSuffix(field, "funcid") || strings.HasSuffix(field, "fnoid") || strings.HasSuffix(field, "handler")
}
