package effects

import (
	"encoding/binary"
	"regexp"
	"strings"

	"holdfast/internal/shared/sqltext"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// No catalog has a session's temporary objects, or what its open transaction has made. Those can lead a
// statement to any stored code. This file bounds the custom settings that such a statement can make.

// noteAttachedCode takes any DDL.
func (w *walker) noteAttachedCode(tree *pg.Node) {
	attaches := false
	switch n := tree.Node.(type) {
	case *pg.Node_CreateTrigStmt, *pg.Node_RuleStmt, *pg.Node_ViewStmt, *pg.Node_CreatePolicyStmt, *pg.Node_AlterPolicyStmt,
		*pg.Node_CreateDomainStmt, *pg.Node_AlterDomainStmt, *pg.Node_CreateCastStmt, *pg.Node_DefineStmt, *pg.Node_CreateEventTrigStmt:
		attaches = true
	case *pg.Node_RenameStmt:
		kind := n.RenameStmt.RenameType
		attaches = kind != pg.ObjectType_OBJECT_TABCONSTRAINT && (kind != pg.ObjectType_OBJECT_COLUMN || w.columnsMayRunCode(n.RenameStmt.Relation))
	case *pg.Node_CreateStmt:
		attaches = len(n.CreateStmt.InhRelations) > 0 || contains([]*pg.Node{tree}, func(node any) bool {
			if like, is := node.(*pg.TableLikeClause); is {
				return w.columnsMayRunCode(like.Relation)
			}
			return w.mayAttach(node)
		})
	case *pg.Node_AlterTableStmt, *pg.Node_IndexStmt:
		attaches = contains([]*pg.Node{tree}, w.mayAttach)
	}
	if attaches {
		w.Traits |= AttachesCode
	}
	if tree.GetCreateTrigStmt().GetDeferrable() {
		w.Traits |= AttachesDeferred
	}
}

// mayAttach takes a part of a table's definition.
func (w *walker) mayAttach(node any) bool {
	call, _ := node.(*pg.FuncCall)
	_, name := w.qualified(call.GetFuncname())
	return clockNode(name) != 0 || w.mayAddCode(node)
}

// columnsMayRunCode reports whether a table's defaults, checks, indexes or types may call a user's function or change a setting. Its triggers count too.
func (w *walker) columnsMayRunCode(table *pg.RangeVar) bool {
	return !w.everyRelation(table, func(u *unit) bool {
		plain := true
		w.reach([]nodeID{u.ID.at(actDefaults), u.ID.at(actCheck), u.ID.at(actInsert)}, func(n *node) ([]nodeID, bool) {
			plain = n.ID.kind() != ofFunction && n.Flags&Opaque == 0 && len(n.Calls)+len(n.Sets) == 0
			return n.Uses, plain
		})
		return plain
	})
}

// settingChange matches set_config, with its first argument if that is one constant, and SET with a name that is
// dotted or is put together. Quotes are doubled within dynamic SQL.
var settingChange = regexp.MustCompile(`(?i)\bset_config"?\s*\(\s*(?:'+([^'\s%]+)'+(?:::\w+)?\s*,)?|` +
	`\bset\s+(?:session\s+)?([\w"]+\.[\w."]+)\s*(?:=|to\b)|['$]\s*set\s+(?:session\s+)?[\w."]*['%$]`)

// SettingsChangedIn returns the custom settings that a text spells as if to change them. computed says that it may change one without that.
func SettingsChangedIn(text string) (names []string, computed bool) {
	if lower := strings.ToLower(text); !strings.Contains(lower, "set") {
		return nil, false
	}
	for _, change := range settingChange.FindAllStringSubmatch(text, -1) {
		if name := change[1] + strings.ReplaceAll(change[2], `"`, ""); name == "" {
			computed = true
		} else if strings.Contains(name, ".") {
			names = append(names, LowerASCII(name))
		}
	}
	return names, computed
}

// storedSets returns the custom settings that a node may change, with a hole for any that it does not spell.
func (n *node) storedSets() []string {
	names, computed := SettingsChangedIn(n.SQL + n.PLpgSQL)
	if computed || n.Flags&Opaque != 0 && n.ID.kind() == ofFunction || n.Traits&SetsUnnamed != 0 {
		names = append(names, sqltext.Hole)
	}
	for _, call := range n.Calls {
		if argumentsMatter[call.Name] == setsSetting {
			names = append(names, LowerASCII(constantArguments(call.Args).texts(0)[0]))
		}
	}
	return names
}

// UseOfTypes returns a statement that has a value of each of these types whose checks run code, or nil if there is none. They are OIDs of four bytes.
func (a *Analyzer) UseOfTypes(oids []byte) (text []byte) {
	for ; len(oids) >= 4; oids = oids[4:] {
		if oid := binary.BigEndian.Uint32(oids); oid < firstUserOID {
			continue
		} else if u := a.catalog.unit(typeNode(oid)); u != nil && len(u.Nodes) > 0 && u.Name != "" && IsASCII(u.Name) {
			text = append(text, `, null::"`+strings.ReplaceAll(u.Name, `"`, `""`)+`"`...)
		}
	}
	if text == nil {
		return nil
	}
	return append([]byte("select"), text[1:]...)
}

// SchemaOfPlainType returns that of a type whose values set nothing off, and that is no row's or array. It is empty for any other.
func (a *Analyzer) SchemaOfPlainType(oid uint32) string {
	if u := a.catalog.unit(typeNode(oid)); u != nil && len(u.Nodes) == 0 && u.Also == 0 {
		return u.Schema
	}
	return ""
}

// StoredSets lists the settings that the database's own objects may change by a constant name. more says that they may change others too.
func (a *Analyzer) StoredSets() (names []string, more bool) {
	for name := range a.catalog.setters {
		if name != sqltext.Hole {
			names = append(names, name)
		}
	}
	return names, a.catalog.setters[sqltext.Hole] > 0
}
