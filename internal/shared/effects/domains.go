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

// AppendDomains appends the domains that a query rests on.
func (a *Analyzer) AppendDomains(domains []Domain, q *Query) []Domain {
	if !q.UsesCatalog() {
		return domains
	}
	for _, name := range q.basis.Load().names {
		for _, o := range a.catalog.named(name).types {
			if u := a.catalog.unit(o.Node); u != nil && u.Typing != nil && u.Typing.Domain != 0 {
				domains = append(domains, Domain{uint32(o.Node.key()), u.Typing.Domain})
			}
		}
	}
	return domains
}

// DomainCheckArguments returns those of probe.DomainCheck, or nil if it has nothing to compare or not every role may run it.
// A name stands for all its namesakes, which with a schema for each tenant are too many to compare behind each read.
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
		return !a.checksDomains() && a.AppendDomains(nil, q) != nil
	}
	return slices.ContainsFunc(q.Names(), func(name string) bool {
		return slices.ContainsFunc(a.catalog.named(name).types, func(o object) bool { return o.Callable })
	})
}
