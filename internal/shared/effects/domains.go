package effects

import (
	"slices"
	"strconv"
)

// A domain can run code, and a change to one invalidates no relation or function. So it takes a check of its own: see probe.DomainCheck.

// Domain is a user's domain, as the catalog has it.
type Domain struct {
	OID     uint32
	Version int64 // see probe.DomainVersion
}

func (u *unit) noteDomain(version string) {
	if n, err := strconv.ParseInt(version, 10, 64); err == nil {
		t := u.typing()
		t.Domain = n
		u.Typing = &t
	}
}

// ownTypes is those of an analysis's names that have a type of their own, in one state of a catalog.
type ownTypes struct {
	history *history
	serial  uint32
	names   []*named
}

// ownTypesOf is needed behind every transaction, whose analysis has a name for each partition.
func (c *catalog) ownTypesOf(b *basis) []*named {
	found := b.ownTypes.Load()
	if found == nil || found.history != c.history || found.serial != c.serial {
		found = &ownTypes{history: c.history, serial: c.serial}
		for _, name := range b.names {
			if n := c.named(name); n.hasOwnType {
				found.names = append(found.names, n)
			}
		}
		b.ownTypes.Store(found)
	}
	return found.names
}

// AppendDomains appends the domains in the footprint.
func (f *Footprint) AppendDomains(domains []Domain) []Domain {
	if !f.UsesCatalog() {
		return domains
	}
	for _, n := range f.catalog.ownTypesOf(f.basis.Load()) {
		has := f.within(n)
		for _, o := range n.types {
			if has(o.Schema) && f.catalog.unit(o.Node).typing().Domain != 0 {
				domains = append(domains, Domain{uint32(o.Node.key()), f.catalog.unit(o.Node).typing().Domain})
			}
		}
	}
	return domains
}

// DomainCheckArguments returns those of probe.DomainCheck, or nil if it has nothing to compare or not every role may run it.
// Where the search path is not known, a name stands for all its namesakes, which may be too many to compare behind each read.
// A read takes no default, so for reads alone only their constraints are then checked.
func (a *Analyzer) DomainCheckArguments(domains []Domain, onlyReads bool) [][]byte {
	const mostForReads = 32
	if len(domains) == 0 || !a.checksDomains() {
		return nil
	}
	if onlyReads && len(domains) > mostForReads {
		domains = nil
	}
	oids, versions := []byte("0"), int64(0)
	slices.SortFunc(domains, func(a, b Domain) int { return int(a.OID) - int(b.OID) })
	for _, d := range slices.Compact(domains) {
		oids, versions = strconv.AppendUint(append(oids, ','), uint64(d.OID), 10), versions^d.Version
	}
	return [][]byte{strconv.AppendUint(nil, uint64(a.catalog.IdleDomain), 10), oids, strconv.AppendInt(nil, versions, 10)}
}

func (a *Analyzer) checksDomains() bool {
	return a.catalog.IdleDomain != 0 && a.catalog.TellsChanges && !a.catalog.Untriggered
}

// NeedsLookAtTypes reports whether only the agent can tell in time that a type of a query's has changed.
func (a *Analyzer) NeedsLookAtTypes(q *Query) bool {
	if !a.catalog.Untriggered {
		anywhere := a.Footprint(q, nil, nil)
		return !a.checksDomains() && anywhere.AppendDomains(nil) != nil
	}
	return slices.ContainsFunc(q.Names(), func(name string) bool {
		return slices.ContainsFunc(a.catalog.named(name).types, func(o object) bool { return o.Callable })
	})
}
