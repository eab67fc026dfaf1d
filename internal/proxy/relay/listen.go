package relay

import (
	"cmp"

	"holdfast/internal/proxy/outbox"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/listen"
	"holdfast/internal/proxy/relay/prepared"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
)

// hubKey is what listeners must have in common to share a connection.
type hubKey struct {
	db       *database
	encoding string
}

// listener is a session's side of a hub.
type listener = listen.Listener[*Session, waiter]

// hub is a listen.Hub and its listen.Line. It gets its backend by being the client of a session of its own.
type hub struct {
	*listen.Hub[*Session, waiter]
	r       *Relay
	link    outbox.Loop
	key     hubKey
	session *Session
	refused []*class // as which it could not listen again
}

func (h *hub) Send(query []byte)      { h.session.Receive(query) }
func (h *hub) Closed() bool           { return h.session.closed }
func (h *hub) Wake(waiting *[]waiter) { wakeAll(waiting) }
func (h *hub) Waits(w waiter) bool    { return w.valid() }
func (h *hub) Stir()                  { h.r.hubNews = true }

func (h *hub) AfterNotifications(then func()) bool {
	b := h.session.backend
	if b != nil {
		b.notifications.After(then)
	}
	return b != nil
}

// listen runs LISTEN or UNLISTEN, which take effect at commit.
func (s *Session) listen(q *effects.Query, st *effects.Statement, more bool) bool {
	w := s.w
	kind, tag := session.Unlistened, "UNLISTEN"
	if st.Kind == effects.Listen {
		kind, tag = session.Listened, "LISTEN"
	}
	if st.Name == probe.SenderChannel {
		s.refuse(failure.Reserved(st.Name))
		return false
	}
	if w.unfollowed {
		s.refuse(errHiddenSavepoint)
		return false
	}
	if !s.take(s.w.checkUsable()) || kind == session.Listened && !s.subscribe(st.Name) || !s.join(q, more) {
		return false
	}
	s.standInForCommand()
	w.delta.Append(kind, st.Name)
	s.complete(tag)
	return true
}

// barPrepare has the backend refuse PREPARE TRANSACTION after a LISTEN or UNLISTEN, as it does after a NOTIFY.
func (s *Session) barPrepare(stmts []effects.Statement) {
	if len(stmts) == 1 && stmts[0].Kind == effects.PrepareTransaction && s.listening.Any() && s.w.delta.Any(session.Listened|session.Unlistened) {
		s.signNotifications(stmts)
	}
}

// subscribe reports whether the hub is collecting the channel for the session.
func (s *Session) subscribe(name string) bool {
	if !s.listening.Any() {
		s.listening.Join(s.r.hubFor(s).Hub, s)
	}
	return s.listening.Subscribe(name, func() waiter {
		if !s.w.started && s.pin == 0 {
			s.release()
		}
		return s.park(flow.ForHub)
	}, s.refuse)
}

// notify sends the queued notifications. The client must be outside a transaction.
func (s *Session) notify() {
	if !s.listening.Any() || s.w != nil && s.w.journal.Verifying() {
		return
	}
	announce := func(msg []byte) {
		s.seen.SawPrimary(&s.r.frontier)
		s.client.Announce(msg)
	}
	if !s.listening.Deliver(s.told.Lexing.Encoding, announce) {
		s.missNotifications()
	}
}

func (r *Relay) hubFor(s *Session) *hub {
	key := hubKey{s.class.db, s.told.Lexing.Encoding}
	h := r.hubs[key]
	if h == nil {
		h = &hub{r: r, link: outbox.NewLoop(&r.hubNews), key: key}
		h.Hub = listen.NewHub[*Session](h, key.encoding)
		r.hubs[key] = h
		h.open(s.class.Identity)
	}
	return h
}

// notified takes a notification from the session's own backend. Only a hub's
// listens, or one on which a statement that is not understood has run.
func (s *Session) notified(msg []byte) {
	if s.hub == nil {
		if msg = listen.Named(msg, s.backend.id.PID, s.key.PID); msg == nil {
			return
		}
	}
	switch s.seen.SawPrimary(&s.r.frontier); {
	case s.hub != nil:
		s.hub.broadcast(msg)
	case s.w != nil && s.w.started:
		s.w.out.Add(msg)
		s.w.out.KeepTag()
	default:
		s.client.Announce(msg)
	}
}

// broadcast hands a notification to the sessions that listen on its channel.
func (h *hub) broadcast(msg []byte) {
	msg, unnamed := h.Hear(msg)
	if msg == nil {
		return
	}
	if b := h.session.backend; b != nil && unnamed {
		b.life.GotUnnamedNews(h.r.now)
	}
	audience := h.Audience(msg)
	if audience == nil {
		return
	}
	h.r.counters.Notifications++
	for s := range audience {
		if !s.listening.Queue(msg, s.client.Buffered()) {
			s.missNotifications()
		} else if s.w == nil {
			s.notify()
		}
	}
}

// missNotifications ends a listener, without cutting into a request.
func (s *Session) missNotifications() {
	s.listening.Stop()
	if s.doom.MissNotifications(listen.ErrMissed); s.w == nil {
		s.end(s.doom.Cause())
	}
}

// tendHubs reads what the hubs' sessions have written.
func (r *Relay) tendHubs() {
	if !r.hubNews {
		return
	}
	r.hubNews = false
	for key, h := range r.hubs {
		for msg := h.link.Next(); msg != nil; msg = h.link.Next() {
			h.Read(msg)
		}
		h.closeGap()
		if h.FetchNews(); h.Unused() {
			h.session.close()
		}
		if h.session.closed {
			delete(r.hubs, key)
			h.fail()
		}
	}
}

// fail deals with the listeners of a hub whose session has ended.
func (h *hub) fail() {
	waiting, cause := h.Fail((*Session).missNotifications)
	for _, w := range waiting {
		if !w.valid() {
			continue
		}
		switch w.s.listening.Stop(); {
		case w.s.doom.Cause() != nil:
			w.s.fail(w.s.doom.Cause())
		case h.session.told != nil, w.s.class.User != h.session.class.User, cause != nil && cause.Code == failure.CodeNoPrimary && !h.r.serving():
			w.wake() // it has missed nothing, and starts another hub
		default:
			w.s.wakeToRefuse(cmp.Or(cause, failure.NoPrimary))
		}
	}
}

// gotChannels takes the row that Mirror.Clear asks for.
func (s *Session) gotChannels(list []byte) {
	if w := s.w; !s.listening.GotMirrored(&w.holdings.text.mirror, &w.delta, prepared.ParseList(list), w.commit.Failed() && w.commit.ByItself()) {
		s.missNotifications()
	}
}
