package pgtest

import "holdfast/internal/shared/wire"

// Requests is what the proxies have asked of the servers.
type Requests struct {
	Statements []string // the texts of those that were run
	Parses     int
	Packets    int // the messages at which a server sends its replies: Sync, Flush and Query
}

// texts follows a connection's prepared statements and portals.
type texts struct{ statements, portals map[string]string }

// Requests returns those since the last call. The first call starts the record, so it should come before any statement is prepared.
func (t *Tap) Requests() Requests {
	t.mu.Lock()
	defer t.mu.Unlock()
	last := t.requests
	if t.requests = &(Requests{}); last == nil {
		return Requests{}
	}
	return *last
}

func (r *Requests) add(known *texts, messages []byte) {
	if known.statements == nil {
		known.statements, known.portals = map[string]string{}, map[string]string{}
	}
	for message := range wire.Messages(messages) {
		body := wire.Body(message)
		next := func() string { return string(body.String()) }
		switch message[0] {
		case wire.Parse:
			name := next()
			known.statements[name] = next()
			r.Parses++
		case wire.Bind:
			name := next()
			known.portals[name] = known.statements[next()]
		case wire.Execute:
			r.Statements = append(r.Statements, known.portals[next()])
		case wire.Query:
			r.Statements = append(r.Statements, next())
			r.Packets++
		case wire.Sync, wire.Flush:
			r.Packets++
		}
	}
}
