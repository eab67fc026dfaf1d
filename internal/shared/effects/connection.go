package effects

// Some functions describe the connection on which they run. That is the proxy's, and no stand-in reaches them in a policy or a trigger.

// Connection is a set of the things about it that a statement may read.
type Connection uint8

const (
	// HowLoggedIn is system_user.
	HowLoggedIn Connection = 1 << iota
	// WhetherEncrypted is ssl_is_used() of sslinfo.
	WhetherEncrypted
	// HowEncrypted is the rest of that module, and pg_stat_ssl where it has no stand-in.
	HowEncrypted
)

const tlsView = "pg_stat_ssl"

// sslinfoNode takes the C name of one of that module's functions.
func sslinfoNode(symbol string) nodeID {
	if symbol == "ssl_is_used" {
		return readsEncrypted
	}
	return readsEncryption
}

// noteTLSView follows a read of that view in a text.
func (w *walker) noteTLSView() {
	if w.ownText() {
		w.listsTLS = true
	} else {
		w.use(readsEncryption)
	}
}

// settleConnection follows gather. stores says that the statement's own text makes a policy, a function or the like.
func (w *walker) settleConnection(s *Statement, stores bool) {
	if stores && !s.MayCommit {
		return
	}
	if s.Connection = w.reached.connection; w.listsTLS && w.Flags&Owners.hidden() != 0 { // see settleNeeds
		s.Connection |= HowEncrypted
	}
}
