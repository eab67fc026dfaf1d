package effects

import (
	"cmp"
	"slices"
)

// The nodes of the database's unit sum up operators, casts and operator classes. Each of those has a node
// of its own too, so that an analysis with a sight can leave some out.

// part is what one of them adds to a sum.
type part struct {
	Into nodeID `json:"i"`
	Node nodeID `json:"n"`
	// If Schema is set, it runs only where that is on the search path, or where there is a value of Type.
	Schema string `json:"s,omitempty"`
	Type   nodeID `json:"t,omitempty"`
}

// partNode returns the node of an operator, a cast or an operator class's function.
func partNode(oid uint32) nodeID { return userNode(ofDatabase, oid, databasePart) }

func (id nodeID) isPart() bool { return id.kind() == ofDatabase && id.slot() == databasePart }

const (
	// operatorsQuery gives no schema for a member of an operator class, which is found by its types.
	operatorsQuery = `select oprname, oprcode::oid, oprleft, oprright, o.oid, case when not exists (select from pg_amop where amopopr = o.oid) then nspname end, oprcom, oprnegate
		from pg_operator o join pg_namespace n on n.oid = oprnamespace where o.oid >= 16384 and nspname !~ '^pg_temp_' order by o.oid`
	// castsQuery gives the schema of each type, unless an operator elsewhere takes that, and so may have a value of it made unseen.
	castsQuery = `with homes (type, schema) as not materialized (select t.oid, nspname from pg_type t join pg_namespace n on n.oid = typnamespace
			where not exists (select from pg_operator where oid >= 16384 and t.oid in (oprleft, oprright) and oprnamespace <> typnamespace))
		select castfunc, castsource, casttarget, castcontext = 'e' and casttarget <> 114, typname, c.oid, castmethod = 'i' and castcontext <> 'e',
		(select schema from homes where type = castsource and castsource >= 16384), (select schema from homes where type = casttarget and casttarget >= 16384)
		from pg_cast c join pg_type t on t.oid = casttarget where c.oid >= 16384 order by c.oid`
)

// imply notes that a function runs for a sum, as one of its parts.
func (l *loader) imply(into nodeID, function uint32, p part) {
	if p.Into = into; into != 0 {
		l.useImplied(into, function)
		l.Parts = append(l.Parts, p)
		if l.nodes[p.Node] == nil {
			l.useImplied(p.Node, function)
		}
	}
}

// castPart is of a cast that runs only where there is also a value of this type.
func castPart(cast, dataType uint32, schema string) part {
	return part{Node: partNode(cast), Schema: schema, Type: userNode(ofDatabase, dataType, databaseImplied)}
}

func (c *catalog) partsOf(sum nodeID) []part {
	first, _ := slices.BinarySearchFunc(c.Parts, sum, func(p part, sum nodeID) int { return cmp.Compare(p.Into, sum) })
	end := first
	for end < len(c.Parts) && c.Parts[end].Into == sum {
		end++
	}
	return c.Parts[first:end]
}

// partsInSight returns the nodes that stand in for a sum, if the analysis has a sight and id is one.
func (c *catalog) partsInSight(id nodeID) (nodes []nodeID, replaced bool) {
	v := c.sight
	if v == nil || id.kind() != ofDatabase || id.slot() > databaseAlways {
		return nil, false
	}
	v.met[id] = true
	for _, p := range c.partsOf(id) {
		if c.mayRun(p) {
			nodes = append(nodes, p.Node)
		} else {
			v.unused = append(v.unused, p)
		}
	}
	return nodes, true
}
