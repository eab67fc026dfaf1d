package settings

import (
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/setbatch"
	"holdfast/internal/proxy/session"
)

var (
	// SQLResetAll is also part of a scrub.
	SQLResetAll        = session.Own("RESET ALL")
	sqlResetSearchPath = session.Own("RESET search_path")
)

// Apply gives the backend the needed values, and clears those that are someone else's.
func (c *Scope) Apply(needed *session.Settings) {
	batch := c.batch(false, exchange.Prelude)
	c.resetAhead(needed)
	// Another role may lack the right to make the changes, so it goes first and comes last.
	for _, name := range outline.Identity {
		if c.Held.Delete(name) {
			batch.add(name, nil)
		}
	}
	for name, value := range needed.Unlike(c.Held) {
		if name == "datestyle" && c.Held.Has(name) {
			batch.add(name, nil) // a DateStyle may be partial, and keep the rest
		}
		if c.mayNeedRole(name) {
			batch.addWithRights(name, &value)
		} else if !session.Identity(name) {
			batch.add(name, &value)
		}
	}
	if c.Held.Merge(needed); c.Held.Len() > needed.Len() {
		names := c.Scratch.names[:0]
		for name := range c.Held.Unlike(c.Settings) {
			names = append(names, name)
		}
		for _, name := range names {
			if c.Held.Delete(name); c.mayNeedRole(name) {
				batch.addWithRights(name, nil)
			} else {
				batch.add(name, nil)
			}
		}
		c.Scratch.names = names
	}
	for i, name := range outline.Identity {
		value, has := needed.Get(name)
		if c.Given.roles[i] = c.Unknown.RoleOID(name, value); has {
			batch.add(name, &value)
		}
	}
	if batch.Send(); c.Held.Has("search_path") {
		c.Given.schemas = c.Eager.Schemas
	}
}

// resetAhead clears with one command what would be costly to change with set_config.
func (c *Scope) resetAhead(needed *session.Settings) {
	schemas, foreign := c.Host.Eager().Schemas, 0
	if c.Held.Len() > 2*needed.Len()+setbatch.AtOnce {
		for range c.Held.Unlike(c.Settings) {
			foreign++
		}
	}
	switch {
	case foreign > 2*needed.Len()+setbatch.AtOnce && !c.Held.Has("temp_buffers"):
		c.Sender.Run(SQLResetAll, exchange.Prelude)
		*c.Held = c.Held.Only(session.Identity)
	case c.Given.schemas != schemas && c.holdsAnother("search_path", needed):
		// Otherwise the server plans the proxy's statement again, under each tenant's path in turn.
		c.Sender.Run(sqlResetSearchPath, exchange.Prelude)
		c.Held.Delete("search_path")
	}
	if !c.Held.Has("search_path") {
		c.Given.schemas = 0
	}
}

// holdsAnother reports whether the backend has a value for a setting, and not the needed one.
func (c *Scope) holdsAnother(name string, needed *session.Settings) bool {
	have, held := c.Held.Get(name)
	want, wanted := needed.Get(name)
	return held && (!wanted || have != want)
}

// Set changes one setting on the backend, or with nil resets it.
func (c *Scope) Set(name string, value *string, local bool, role exchange.Role) {
	b := c.batch(local, role)
	b.add(name, value)
	b.Send()
}

// batch is a setbatch.Batch that also follows what its changes mean.
type batch struct {
	*setbatch.Batch
	c *Scope
}

func (c *Scope) batch(local bool, role exchange.Role) batch {
	c.Scratch.batch.Begin(c.Sender, local, role)
	return batch{&c.Scratch.batch, c}
}

// add changes a setting, or with nil resets it.
func (b batch) add(name string, value *string) {
	if *b.c.Applied++; value != nil && b.c.isOtherRole(name, *value) {
		b.addRole(name, *value)
		return
	}
	b.c.Backend.Define(name)
	b.Add(name, value)
}
