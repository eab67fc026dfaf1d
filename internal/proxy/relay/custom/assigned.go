package custom

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/probe"
)

// What statements have changed without naming it is found in the list of all that the server has been assigned.

// namesToAsk returns the custom settings that anything is known to read or change.
func (c *Scope) namesToAsk() []string {
	read, _ := c.Analyzer.StoredReads()
	changed, _ := c.Analyzer.StoredSets()
	names, _ := c.askedNames()
	for name := range c.Settings.All() {
		names = append(names, name)
	}
	return slices.DeleteFunc(outline.SortedUnion(slices.AppendSeq(names, maps.Keys(c.DB.readNames)), append(changed, read...)), func(name string) bool {
		return !mayAskFor(name) || c.Analyzer.OfModule(name)
	})
}

// ReadUnnamed asks, if the attempt has run such a statement.
func (c *Scope) ReadUnnamed(role exchange.Role) {
	if c.Doubts.unnamed == noSettings || c.Pin == session.Unnamed || !c.ListsSettings(role) {
		return
	}
	names := c.namesToAsk()
	list := strings.Join(names, " ")
	c.Triggers.asking = names
	if c.Doubts.unnamed == anySettings && !c.Doubts.opaque && !slices.ContainsFunc(*c.Unknown, isAskedList) {
		c.Doubts.newList = askedSince + list
		*c.Unknown = append(*c.Unknown, c.Doubts.newList)
	}
	c.Sender.Ask(sqlAssigned, role, exchange.AssignedSettings, "", []byte(strings.TrimSpace(list+" "+strings.Join(outline.Identity[:], " "))))
}

// ListsSettings reports whether to read pg_settings. Before the commit, a refusal would fail the transaction.
func (c *Scope) ListsSettings(role exchange.Role) bool {
	return c.Inspects && (role == exchange.Epilogue || c.Analyzer.ListsSettings())
}

// GotUnnamed takes the answer. Before the commit a value may be a local one, and only shows that there is something to lose.
func (c *Scope) GotUnnamed(role exchange.Role, list []byte) {
	d, k, listed := c.Delta, c.Doubts, map[string]bool{}
	k.unsettled = ""
	for change := range d.Each(session.Changed) {
		if role != exchange.Epilogue && c.mayBeChangedToo(change.Name) {
			k.unsettled = change.Name
		}
	}
	t := c.Triggers
	earlier := t.asked
	if role == exchange.Epilogue {
		k.soFar = madeSoFar{}
	}
	if role == exchange.Epilogue && k.unnamed == anySettings {
		t.asked, t.unread = t.asking, nil
	}
	for entry := range strings.FieldsSeq(string(list)) {
		shown := parseShown(entry)
		name := shown.name
		if _, asked := slices.BinarySearch(earlier, name); shown.value == "" && earlier != nil && !asked {
			c.Backend.Define(name) // a scrub has emptied what earlier code made
		}
		switch listed[name] = true; {
		case d.Has(session.Assigned, name):
		case !session.Lasting(name), strings.HasPrefix(name, session.ReservedPrefix), role != exchange.Epilogue && d.Has(session.Localized, name),
			c.wasGiven(shown) && !slices.Contains(k.altered, name):
			continue
		case role != exchange.Epilogue:
			k.altered, k.unsettled = append(k.altered, name), name
			c.Backend.Define(name)
		default:
			d.Add(session.Assigned, name)
			d.Numerals(name).Derived = true
			c.Backend.Define(name)
		}
		if role == exchange.Epilogue {
			// The marker gives some a local value, after which the server lists them again.
			if slices.Contains(k.unlisted, name) && !c.wasGiven(shown) {
				d.ReadSource(name, true)
			}
			d.Read(name, &shown.value)
			c.Assign(name, false)
		}
	}
	for name := range c.Held.All() { // the server does not list one that has been reset
		switch {
		case listed[name], outline.Privileged(name), !session.Lasting(name), strings.Contains(name, "."), d.Any(session.ResetAll):
		case role == exchange.Epilogue:
			d.Add(session.Assigned, name)
			d.ReadSource(name, true)
		case d.Has(session.Localized, name):
		case d.Has(session.Assigned, name):
			k.unlisted = append(k.unlisted, name)
		default:
			k.unlisted, k.unsettled = append(k.unlisted, name), name
		}
	}
}

// shownSetting is an entry of probe.Assigned.
type shownSetting struct{ name, value, hash, kind, unit string }

func parseShown(entry string) shownSetting {
	var parts [5]string
	copy(parts[:], strings.Split(entry, ":"))
	return shownSetting{fromHex(parts[0]), fromHex(parts[1]), parts[2], parts[3], parts[4]}
}

// wasGreetedWith reports whether the server reported just that at login, for this value from the startup packet.
func (c *Scope) wasGreetedWith(shown shownSetting, given string) bool {
	first, has := c.Startup.Get(shown.name)
	return has && first == given && slices.ContainsFunc(session.ParseTime, func(name string) bool {
		return strings.EqualFold(name, shown.name) && c.Greeting.Get(name) == shown.value
	})
}

// wasGiven reports whether the backend shows a setting as it would without a change by the transaction's code.
func (c *Scope) wasGiven(shown shownSetting) bool {
	d, name, value := c.Delta, shown.name, shown.value
	had, has := c.Held.Get(name)
	if d.Stands(session.Lent, name) {
		had, has = c.Settings.Get(name)
	} else if d.Any(session.ResetAll) && !session.Identity(name) {
		has = false
	}
	if has && had != session.Blank {
		return value == had || c.MayBeReal(name) && value == session.Shown(had) ||
			session.SurelyMeans(had, value, shown.kind, shown.unit) || c.wasGreetedWith(shown, had)
	}
	configured, isConfigured := c.Pool.Configured(name)
	switch first, hasFirst := c.Source.LoginValue(name); {
	case name == "session_authorization":
		return value == c.Login
	case hasFirst:
		return value == first
	case name == "role":
		return value == "none"
	case isConfigured:
		return outline.IsCustom(name) && shown.hash == strconv.FormatInt(configured, 10)
	}
	return value == "" && c.Backend.Knows(name)
}

var sqlAssigned = session.Own(probe.Assigned, exchange.OIDText)
