package relay

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// maxQueuedNotifications is how many bytes of notifications may wait for one client.
const maxQueuedNotifications = 16 << 20

// hubKey is what listeners must have in common to share a connection.
type hubKey struct {
	db       *database
	encoding string
}

// hub listens on one backend for all of a database's listeners. It gets that
// backend by being the client of a session of its own.
type hub struct {
	ownLink
	key      hubKey
	session  *Session
	channels map[string]*channel
	asked    []*channel  // one for each request that has no ReadyForQuery yet; nil for UNLISTEN
	failure  *wire.Error // of the oldest request
	sender   sender
	heard    uint32 // as in control.Claim
	midway   bool   // it may have had only some of a transaction's
	gap      *gap
	newsRounds
}

type channel struct {
	name      string
	live      bool // the backend listens on it
	failure   *wire.Error
	listeners map[*Session]bool
	waiting   []waiter
}

// listening is a session's side of a hub.
type listening struct {
	hub *hub
	// channels are collected for, so that nothing is missed while the commit of a LISTEN is on its way.
	channels map[string]struct{}
	kept     map[string]bool // those of them whose LISTEN has committed
	queue    []byte

	awaitsRound uint64 // see hasNews; zero unless it is waiting
	excused     bool   // from that wait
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
	if !s.usable() || kind == session.Listened && !s.subscribe(st.Name) || !s.join(q, more) {
		return false
	}
	s.standInForCommand()
	w.delta.Append(kind, st.Name)
	s.complete(tag)
	return true
}

// barPrepare has the backend refuse PREPARE TRANSACTION after a LISTEN or UNLISTEN, as it does after a NOTIFY.
func (s *Session) barPrepare(stmts []effects.Statement) {
	if len(stmts) == 1 && stmts[0].Kind == effects.PrepareTransaction && s.listening != nil && s.w.delta.Any(session.Listened|session.Unlistened) {
		s.signNotifications(stmts)
	}
}

// subscribe reports whether the hub is collecting the channel for the session.
func (s *Session) subscribe(name string) bool {
	if s.listening == nil {
		s.listening = &listening{hub: s.r.hubFor(s), channels: map[string]struct{}{}, kept: map[string]bool{}}
	}
	l, h := s.listening, s.listening.hub
	c := h.channels[name]
	if c == nil {
		c = &channel{name: name, listeners: map[*Session]bool{}}
		h.channels[name] = c
		h.ask("LISTEN", c, c)
	}
	if c.failure != nil && c.failure.Code == failure.CodeNoPrimary { // the hub's time is up, but each listener has its own
		c.failure = nil
		h.ask("LISTEN", c, c)
	}
	c.listeners[s] = true
	l.channels[name] = struct{}{}
	switch {
	case c.failure != nil:
		s.dropUnheard()
		s.refuse(c.failure)
	case !c.live:
		if !s.w.started && s.pin == 0 {
			s.release()
		}
		c.waiting = append(c.waiting, s.park(forHub))
	}
	return c.live
}

// refuseSubscription fails the LISTEN that is waiting for the hub.
func (s *Session) refuseSubscription(e *wire.Error) {
	s.dropUnheard()
	s.wakeToRefuse(e)
}

// dropUnheard leaves the channel that the hub does not listen on, and the hub if there is no other.
func (s *Session) dropUnheard() {
	l := s.listening
	if l == nil { // it has missed notifications meanwhile
		return
	}
	for name := range l.channels {
		if !l.hub.channels[name].live {
			s.unsubscribe(name)
		}
	}
	if len(l.channels) == 0 {
		s.settleListening()
	}
}

func (s *Session) unsubscribe(name string) {
	h := s.listening.hub
	delete(s.listening.channels, name)
	delete(s.listening.kept, name)
	c := h.channels[name]
	if delete(c.listeners, s); len(c.listeners) == 0 {
		delete(h.channels, name)
		h.ask("UNLISTEN", c, nil)
	}
}

// keepListening applies a committed LISTEN or UNLISTEN.
func (s *Session) keepListening(c session.Event) {
	l := s.listening
	if l == nil {
		return
	}
	if _, collected := l.channels[c.Name]; collected {
		l.kept[c.Name] = c.Kind == session.Listened
	} else if c.Name == "" && len(l.kept) > 0 {
		l.kept = map[string]bool{}
	}
}

// settleListening leaves the channels that a finished transaction has not kept.
func (s *Session) settleListening() {
	l := s.listening
	if l == nil {
		return
	}
	l.awaitsRound, l.excused = 0, false
	for name := range l.channels {
		if !l.kept[name] {
			s.unsubscribe(name)
		}
	}
	if len(l.channels) == 0 {
		s.listening, s.r.hubNews = nil, true
	}
}

func (s *Session) stopListening() {
	s.keepListening(session.Event{Kind: session.Unlistened})
	s.settleListening()
}

// notify sends the queued notifications. The client must be outside a transaction.
func (s *Session) notify() {
	l := s.listening
	if l == nil || s.w != nil && s.w.journal.Verifying() {
		return
	}
	for msg := range wire.Messages(l.queue) {
		if !l.kept[string(channelOf(msg))] {
			continue
		}
		if s.told.Lexing.Encoding != l.hub.key.encoding && !effects.IsASCII(msg[wire.HeaderSize+4:]) {
			s.missNotifications() // the hub has the encoding of its first LISTEN
			return
		}
		s.sawPrimary()
		s.client.Announce(msg)
	}
	l.queue = nil
}

func channelOf(notification []byte) []byte {
	body := wire.Body(notification)
	body.Int32()
	return body.String()
}

func (r *Relay) hubFor(s *Session) *hub {
	key := hubKey{s.class.db, s.told.Lexing.Encoding}
	h := r.hubs[key]
	if h == nil {
		h = &hub{ownLink: ownLink{r: r}, key: key, channels: map[string]*channel{}}
		r.hubs[key] = h
		h.open(s.class.Identity)
	}
	return h
}

func (h *hub) ask(command string, c, answerTo *channel) {
	h.askAll(command, []string{c.name}, answerTo)
}

func (h *hub) askAll(command string, channels []string, answerTo *channel) {
	var statements []string
	for _, name := range channels {
		statements = append(statements, channelCommand(command, name))
	}
	h.asked = append(h.asked, answerTo)
	h.session.Receive(wire.AppendText(nil, wire.Query, strings.Join(statements, "; ")))
}

func channelCommand(command, name string) string {
	return command + ` "` + strings.ReplaceAll(name, `"`, `""`) + `"`
}

// notified takes a notification from the session's own backend. Only a hub's
// listens, or one on which a statement that is not understood has run.
func (s *Session) notified(msg []byte) {
	if s.hub == nil {
		if msg = (&sender{s.backend.id.PID, s.key.PID}).named(msg); msg == nil {
			return
		}
	}
	switch s.sawPrimary(); {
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
	if g := h.gap; g != nil {
		if g.queue = append(g.queue, msg...); len(g.queue) > maxQueuedNotifications {
			g.failed, h.r.hubNews = true, true
		}
		return
	}
	xid := signedOff(msg)
	h.heard, h.midway = cmp.Or(xid, h.heard), xid == 0
	if msg = h.sender.named(msg); msg == nil {
		return
	}
	if b := h.session.backend; b != nil && h.sender.session == 0 {
		b.life.GotUnnamedNews(h.r.now)
	}
	c := h.channels[string(channelOf(msg))]
	if c == nil {
		return
	}
	h.r.counters.Notifications++
	for s := range c.listeners {
		l := s.listening
		switch l.queue = append(l.queue, msg...); {
		case len(l.queue)+s.client.Buffered() > maxQueuedNotifications:
			s.missNotifications()
		case s.w == nil:
			s.notify()
		}
	}
}

// missNotifications ends a listener, without cutting into a request.
func (s *Session) missNotifications() {
	s.stopListening()
	if s.doom.MissNotifications(errMissedNotifications); s.w == nil {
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
		if h.read(); h.gap != nil {
			h.closeGap()
		}
		h.fetchNews()
		if len(h.channels) == 0 {
			h.session.close()
		}
		if h.session.closed {
			delete(r.hubs, key)
			h.fail()
		}
	}
}

func (h *hub) read() {
	for len(h.output) > 0 {
		msg := h.output[:wire.Size(h.output)]
		h.output = h.output[len(msg):]
		switch msg[0] {
		case wire.ErrorResponse:
			h.failure = failure.WithSeverity(wire.SeverityError, wire.ParseError(msg))
			if h.gap != nil && !h.gap.reopen {
				h.noteRefusal()
			}
		case wire.ReadyForQuery:
			c, failure := h.asked[0], h.failure
			if h.asked, h.failure = h.asked[1:], nil; c != nil {
				if c.live, c.failure = failure == nil, failure; c == h.round {
					h.answeredRound()
				}
				wakeAll(&c.waiting)
			}
		}
	}
}

// fail deals with the listeners of a hub whose session has ended.
func (h *hub) fail() {
	var waiting []waiter
	var missing []*Session
	for _, c := range h.channels { // which a session changes when it stops listening
		if waiting = append(waiting, c.waiting...); c.live {
			missing = slices.AppendSeq(missing, maps.Keys(c.listeners))
		}
	}
	for _, s := range missing {
		s.missNotifications()
	}
	wakeAll(&h.behind)
	for _, w := range waiting {
		if !w.valid() {
			continue
		}
		switch w.s.stopListening(); {
		case w.s.doom.Cause() != nil:
			w.s.fail(w.s.doom.Cause())
		case h.session.told != nil, w.s.class.User != h.session.class.User, h.failure != nil && h.failure.Code == failure.CodeNoPrimary && !h.r.serving():
			w.wake() // it has missed nothing, and starts another hub
		default:
			w.s.wakeToRefuse(cmp.Or(h.failure, failure.NoPrimary))
		}
	}
}
