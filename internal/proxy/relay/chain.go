package relay

import (
	"slices"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// The backend's transaction ends without AND CHAIN, so that it can serve others. The next one gets a BEGIN that says the same.

var sqlRollbackAndChain = session.Own("ROLLBACK AND CHAIN")

// characteristics are what AND CHAIN hands on to the next transaction.
var characteristics = [...]string{"transaction_isolation", "transaction_read_only", "transaction_deferrable"}

// rechain builds the BEGIN that stands for AND CHAIN.
func (s *Session) rechain() {
	w := s.w
	level, _ := w.delta.Value(characteristics[0])
	readOnly, _ := w.delta.Value(characteristics[1])
	deferrable, _ := w.delta.Value(characteristics[2])
	if level == nil || readOnly == nil || deferrable == nil {
		return
	}
	text := "BEGIN ISOLATION LEVEL " + *level +
		map[string]string{"on": " READ ONLY", "off": " READ WRITE"}[*readOnly] +
		map[string]string{"on": " DEFERRABLE", "off": " NOT DEFERRABLE"}[*deferrable]
	w.begin = s.r.control([]byte(text))
	w.beginFx = &effects.Statement{Kind: effects.Begin, Isolation: effects.ReadCommitted, ReadOnly: *readOnly == "on"}
	if isSnapshot(*level) {
		w.beginFx.Isolation = effects.Snapshot
	}
}

// asksChain reports whether only the backend knows what st hands on. An error outside any savepoint undoes all that the block chose.
func (w *work) asksChain(st *effects.Statement) bool {
	return st != nil && st.Chain && (w.status != wire.Failed || w.delta.HasSavepoint())
}

// readChain comes ahead of the transaction's end.
func (s *Session) readChain(commits bool) {
	if !commits && s.w.delta.HasSavepoint() {
		s.closeBlock(sqlRollbackAndChain) // a failed block answers no query, and a savepoint's choices do not outlast it
	}
	s.readValues(characteristics[:], exchange.Closing)
	s.flush() // the commit may be the last that the backend does
}

// lacksChain reports whether the answer has not come, so that the next transaction cannot be opened.
func (w *work) lacksChain() bool {
	_, read := w.delta.Value(characteristics[0])
	return !read && w.asksChain(w.closedBy)
}

// blockOptions says who knows a block's characteristics.
type blockOptions uint8

const (
	asBegun blockOptions = iota // the text of its BEGIN
	amended                     // only its backend
)

// follow takes a statement that is being sent.
func (o *blockOptions) follow(st *effects.Statement) {
	mayAmend := func(set effects.Setting) bool { return set.Name == "" || slices.Contains(characteristics[:], set.Name) }
	if st.Isolation != effects.DefaultIsolation || st.SetsAny || slices.ContainsFunc(st.Sets, mayAmend) {
		*o = amended
	}
}

// chainsByItsBegin reports whether a repeatable-read block can be chained without its backend. Another server's default level may differ.
func (c *cursor) chainsByItsBegin() bool {
	return c.options == asBegun && c.beginFx.Isolation == effects.Snapshot
}
