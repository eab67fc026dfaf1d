package effects

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"holdfast/internal/shared/sqltext"
)

// A domain can run code, and a change to one invalidates no relation or function. So it takes a check of its own: see probe.DomainCheck.

// Domain is a user's domain, as the catalog has it.
type Domain struct {
	OID     uint32
	Version int64 // see probe.DomainVersion
	// ByRow says that the statement may go by its name or take its default. Otherwise only its constraints can run.
	ByRow bool
}

func (u *unit) noteDomain(version string) {
	if n, err := strconv.ParseInt(version, 10, 64); err == nil {
		t := u.typing()
		t.Domain = n
		u.Typing = &t
	}
}

// ownTypes is those of an analysis's names that have a domain, in one state of a catalog.
type ownTypes struct {
	history *history
	serial  uint32
	byText  bool
	names   []ownType
}

type ownType struct {
	*named
	byRow bool // see Domain.ByRow
}

// ownTypes is needed behind every transaction, whose analysis has a name for each partition.
func (f *Footprint) ownTypes() []ownType {
	c, b := f.catalog, f.basis.Load()
	found := b.ownTypes.Load()
	if found == nil || found.history != c.history || found.serial != c.serial || !found.byText && f.text != nil {
		found = &ownTypes{history: c.history, serial: c.serial, byText: f.text != nil}
		plain := f.text != nil && f.StaysWithinTables() && !f.RunsCode() && !AnyOf(f.Statements, Writes)
		for _, name := range b.names {
			if n := c.named(name); n.hasOwnType && slices.ContainsFunc(n.types, c.isDomain) {
				found.names = append(found.names, ownType{n, !plain || mayNameType(f.text, name, n.types)})
			}
		}
		b.ownTypes.Store(found)
	}
	return found.names
}

func (c *catalog) isDomain(o object) bool { return c.unit(o.Node).typing().Domain != 0 }

var (
	// wordAfterDot finds each word. The first group is the dot ahead of one, and the last a quote behind it.
	wordAfterDot = regexp.MustCompile(`(\."?)?(\w+)("?)`)
	oneWord      = regexp.MustCompile(`^\w+$`)
)

// mayNameType reports whether a text may give the name of one of the types, under any Lexing. A word behind a dot is
// a column's, unless the type's schema is a word too. Words in constants and comments count.
func mayNameType(text []byte, name string, types []object) bool {
	const longest = 16 << 10
	simple := func(name string) bool { return len(name) < sqltext.MaxNameLength-1 && oneWord.MatchString(name) }
	if len(text) > longest || !IsASCII(text) || !simple(name) {
		return true
	}
	lower := strings.ToLower(string(text))
	if strings.Contains(lower, "u&") {
		return true
	} else if !strings.Contains(lower, strings.ToLower(strings.TrimLeft(name, "_"))) {
		return false
	}
	words, qualified := map[string]bool{}, false
	for _, m := range wordAfterDot.FindAllStringSubmatch(lower, -1) {
		words[m[2]] = true
		if !strings.EqualFold(strings.TrimLeft(m[2], "_"), strings.TrimLeft(name, "_")) { // or its array's
			continue
		}
		if qualified = m[1] == "." || m[1] == `."` && m[3] != ""; !qualified {
			return true
		}
	}
	return qualified && slices.ContainsFunc(types, func(o object) bool { return !simple(o.Schema) || words[strings.ToLower(o.Schema)] })
}

// AppendDomains appends the domains in the footprint.
func (f *Footprint) AppendDomains(domains []Domain) []Domain {
	if !f.UsesCatalog() {
		return domains
	}
	for _, n := range f.ownTypes() {
		has := f.within(n.named)
		for _, o := range n.types {
			if has(o.Schema) && f.catalog.isDomain(o) {
				domains = append(domains, Domain{uint32(o.Node.key()), f.catalog.unit(o.Node).typing().Domain, n.byRow})
			}
		}
	}
	return domains
}

// DomainCheckArguments returns those of probe.DomainCheck, or nil if it has nothing to check or not every role may run it.
// If no row needs comparing it returns only the first, which is for probe.ConstraintCheck.
// Where the search path is not known, a name stands for all its namesakes, which may be too many to compare behind each read.
// A read takes no default, so for reads alone only their constraints are then checked.
func (a *Analyzer) DomainCheckArguments(domains []Domain, onlyReads bool) [][]byte {
	const mostForReads = 32
	if len(domains) == 0 || !a.checksDomains() {
		return nil
	}
	idle := strconv.AppendUint(nil, uint64(a.catalog.IdleDomain), 10)
	if domains = slices.DeleteFunc(domains, func(d Domain) bool { return !d.ByRow }); len(domains) == 0 || onlyReads && len(domains) > mostForReads {
		return [][]byte{idle}
	}
	oids, versions := []byte("0"), int64(0)
	slices.SortFunc(domains, func(a, b Domain) int { return int(a.OID) - int(b.OID) })
	for _, d := range slices.Compact(domains) {
		oids, versions = strconv.AppendUint(append(oids, ','), uint64(d.OID), 10), versions^d.Version
	}
	return [][]byte{idle, oids, strconv.AppendInt(nil, versions, 10)}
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
