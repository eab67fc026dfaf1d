package block

import (
	"slices"

	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// The backend's transaction ends without AND CHAIN, so that it can serve others. The next one gets a BEGIN that says the same.

// Characteristics are what AND CHAIN hands on to the next transaction.
var Characteristics = [...]string{"transaction_isolation", "transaction_read_only", "transaction_deferrable"}

// IsSnapshot reports whether a value of transaction_isolation is repeatable read or serializable.
func IsSnapshot(level string) bool { return level != "read committed" && level != "read uncommitted" }

// Rechain builds the BEGIN that stands for AND CHAIN, if the characteristics have been read. share makes a statement of its text.
func (c *Client) Rechain(read *session.Delta, share func(text []byte) *session.Statement) {
	level, _ := read.Value(Characteristics[0])
	readOnly, _ := read.Value(Characteristics[1])
	deferrable, _ := read.Value(Characteristics[2])
	if level == nil || readOnly == nil || deferrable == nil {
		return
	}
	text := "BEGIN ISOLATION LEVEL " + *level +
		map[string]string{"on": " READ ONLY", "off": " READ WRITE"}[*readOnly] +
		map[string]string{"on": " DEFERRABLE", "off": " NOT DEFERRABLE"}[*deferrable]
	c.begin = Begin{share([]byte(text)), &effects.Statement{Kind: effects.Begin, Isolation: effects.ReadCommitted, ReadOnly: *readOnly == "on"}}
	if IsSnapshot(*level) {
		c.begin.Effects.Isolation = effects.Snapshot
	}
}

// AsksChain reports whether only the backend knows what st hands on. An error outside any savepoint undoes all that the block chose.
func (c *Client) AsksChain(st *effects.Statement, changes *session.Delta) bool {
	return st != nil && st.Chain && (c.status != wire.Failed || changes.HasSavepoint())
}

// LacksChain reports whether the answer has not come, so that the next transaction cannot be opened.
func (c *Client) LacksChain(closedBy *effects.Statement, changes *session.Delta) bool {
	_, read := changes.Value(Characteristics[0])
	return !read && c.AsksChain(closedBy, changes)
}

// ChainAfterError comes ahead of an AND CHAIN in a block that the server has failed, which has undone the options of BEGIN.
func (c *Client) ChainAfterError(changes *session.Delta) {
	if !c.inherited && !changes.HasSavepoint() {
		c.begin = Plain
	}
}

// FollowOptions takes a statement that is being sent.
func (c *Client) FollowOptions(st *effects.Statement) {
	mayAmend := func(set effects.Setting) bool { return set.Name == "" || slices.Contains(Characteristics[:], set.Name) }
	if st.Isolation != effects.DefaultIsolation || st.SetsAny || slices.ContainsFunc(st.Sets, mayAmend) {
		c.amended = true
	}
}

// chainsByItsBegin reports whether a repeatable-read block can be chained without its backend. Another server's default level may differ.
func (c *Client) chainsByItsBegin() bool {
	return !c.amended && c.begin.Effects.Isolation == effects.Snapshot
}
