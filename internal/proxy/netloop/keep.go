package netloop

import (
	"errors"
	"syscall"
	"time"

	"holdfast/internal/proxy/checkpoint"
)

// A kept connection outlives the process. A keeper holds a copy of its socket, input is read
// straight into shared memory, and output is copied there before it is sent. A process can die
// between a system call and its own note of it, so a successor believes only the kernel's counts.

// Keeper holds sockets for a successor. It knows each by its cookie. No method blocks.
type Keeper interface {
	// Keep reports whether the keeper is sure to get the socket.
	Keep(cookie uint64, cell uint32, fd int) bool
	// Pass is Keep for a socket that is to go to the process that now serves. Until forget, it outlives the keeper.
	Pass(cookie uint64, cell uint32, fd int) (forget func(), passed bool)
	// Drop has it close its copy.
	Drop(cookie uint64)
}

// Checkpointer is the Handler of a kept connection.
type Checkpointer interface {
	// Checkpoint appends what a successor needs besides the tapes. It is called at the end of a turn
	// with input, output or a Touch, before anything is sent on any connection.
	Checkpoint(record []byte) []byte
}

// Finisher is a Checkpointer whose work can outlast its input.
type Finisher interface {
	// Unfinished reports whether it is at work on input that must be carried out though the peer has hung up.
	Unfinished() bool
	// NeedsInput reports whether it has then done all it can. Until that the connection stays open, and kept. It must Touch when that changes.
	NeedsInput() bool
}

// keepable is a link whose socket another process could take.
type keepable interface {
	descriptor() int
	receive()
}

// inheritor is a driver whose links are keepable.
type inheritor interface {
	attachDescriptor(c *Conn, fd int) (link, error)
}

// keeping is the loop's part.
type keeping struct {
	arena        *checkpoint.Arena // nil if no connection is kept
	keeper       Keeper
	unregistered []*Conn
	record       []byte // for one checkpoint
}

// kept is a connection's part. Its counts are of all bytes since the connection was made.
type kept struct {
	slot          *checkpoint.Slot
	handler       Checkpointer
	cookie        uint64
	read, written uint64 // the second includes what the slot holds for the socket
	stored        int    // the length of that
	counted       bool   // the kernel counts them too
	tally         *tally // where it does, for a Unix socket
	registered    bool   // with the keeper
	listed        bool   // in unregistered
}

// KeepIn comes before Run, and lets connections be kept.
func (l *Loop) KeepIn(arena *checkpoint.Arena, keeper Keeper) { l.arena, l.keeper = arena, keeper }

// KeeperReplaced gives the keeper every kept socket again.
func (l *Loop) KeeperReplaced() {
	for c := range l.conns {
		if c.kept != nil {
			c.kept.registered = false
			c.registerLater()
		}
	}
}

// Keep gives the connection a new slot, or returns nil if it is bound to this process.
// Its handler must be a Checkpointer.
func (c *Conn) Keep() *checkpoint.Slot {
	c.settle()
	link, able := c.link.(keepable)
	if !able || c.loop.arena == nil || c.state != open || c.handler == nil || c.Bound() {
		return nil
	}
	cookie, err := cookieOf(link.descriptor())
	if err != nil {
		return nil
	}
	k := &kept{slot: c.loop.arena.NewSlot(), handler: c.handler.(Checkpointer), cookie: cookie}
	if k.slot == nil {
		return nil
	}
	if k.read, k.written, err = kernelCounts(link.descriptor()); err != nil && isUnix(link.descriptor()) {
		k.tally = tallyIn(k.slot.NewTally())
	}
	if k.counted = err == nil || k.tally != nil; c.kept != nil {
		c.kept.slot.Close()
	}
	c.kept = k
	c.touch()
	return k.slot
}

func (c *Conn) tally() *tally {
	if c.kept == nil {
		return nil
	}
	return c.kept.tally
}

// Bound reports whether the connection's state cannot leave this process.
func (c *Conn) Bound() bool { return c.tls != nil && !c.tls.portable() }

// Touch asks for a checkpoint at the end of the turn.
func (c *Conn) Touch() { c.touch() }

// unfinished comes before readEnded is set, and at each checkpoint after it.
func (c *Conn) unfinished() bool {
	f := c.finisher()
	return f != nil && (c.readEnded || f.Unfinished()) && !f.NeedsInput()
}

// finisher is nil unless a successor could go on with the handler's work.
func (c *Conn) finisher() Finisher {
	if f, finishes := c.handler.(Finisher); finishes && c.kept != nil && !c.writeClosed {
		return f
	}
	return nil
}

func (c *Conn) took(p []byte) {
	c.kept.slot.Took(p)
	c.kept.read += uint64(len(p))
	c.touch()
}

func (c *Conn) unsent() int {
	if c.out == nil {
		return 0
	}
	return c.out.Len()
}

// sent needs no new record. The kernel's count shows a successor that it does not need what is trimmed.
func (k *kept) sent(left int) {
	k.stored = left
	k.slot.Trim(checkpoint.Output, left)
}

func (l *Loop) checkpoint() {
	for _, c := range l.dirty {
		if c.kept != nil {
			if c.readEnded && c.state == open {
				c.ended()
			}
			if c.checkpoint(false); !c.kept.registered {
				c.registerLater()
			}
		}
	}
	for len(l.unregistered) > 0 {
		last := len(l.unregistered) - 1
		if c := l.unregistered[last]; c.kept != nil {
			if !c.register() {
				return
			}
			c.kept.listed = false
		}
		l.unregistered[last], l.unregistered = nil, l.unregistered[:last]
	}
}

func (c *Conn) registerLater() {
	if !c.kept.listed {
		c.kept.listed, c.loop.unregistered = true, append(c.loop.unregistered, c)
	}
}

func (c *Conn) register() bool {
	k := c.kept
	k.registered = k.registered || c.loop.keeper.Keep(k.cookie, k.slot.Cell(), c.link.(keepable).descriptor())
	return k.registered
}

// checkpoint seals a TLS record once, and stores it with its number before it is sent. A successor sends the
// same ciphertext, so no nonce serves two texts. last says that this process will not use the socket again.
func (c *Conn) checkpoint(last bool) {
	k := c.kept
	if c.tls != nil {
		c.tls.seal(c.writeClosed)
	}
	if fresh := c.unsent() - k.stored; fresh > 0 {
		k.slot.Append(checkpoint.Output, c.out.Bytes()[k.stored:])
		k.stored, k.written = k.stored+fresh, k.written+uint64(fresh)
	}
	record := checkpoint.AppendFlags(c.loop.record[:0], last, k.counted, c.tls != nil, c.inputVoid)
	record = checkpoint.AppendUint(checkpoint.AppendUint(checkpoint.AppendUint(record, k.cookie), k.read), k.written)
	if c.tls != nil {
		state := c.tls.appendState(k.slot.Scratch())
		record = checkpoint.AppendBytes(record, state)
		k.slot.KeepScratch(state)
	}
	if c.handler != nil && !c.writeClosed {
		record = k.handler.Checkpoint(record)
	}
	if record = k.slot.Commit(record); cap(record) > cap(c.loop.record) {
		c.loop.record = record
	}
}

// endKept ends the stream by hand, since the keeper's copy keeps a close from doing so.
func (c *Conn) endKept(reset bool) {
	if !reset && !c.readEnded {
		c.link.closeWrite()
	}
	c.kept.slot.Close()
	c.loop.keeper.Drop(c.kept.cookie)
	c.kept = nil
}

// Passage is a connection on its way to another process.
type Passage struct {
	// Taken tells whether that has it yet.
	Taken func() bool
	// Forget closes this process's last copy of the socket. It must be called once.
	Forget func()
}

// Pass gives a kept connection to the process that now serves, as if this one had died. The handler
// gets no more calls. On failure nothing has changed.
func (c *Conn) Pass() (p Passage, passed bool) {
	c.settle()
	k := c.kept
	if k == nil || c.state != open || c.writeClosed {
		return p, false
	}
	if c.checkpoint(true); k.slot.Holds() {
		p.Forget, passed = c.loop.keeper.Pass(k.cookie, k.slot.Cell(), c.link.(keepable).descriptor())
	}
	if !passed {
		c.touch()
		return p, false
	}
	c.kept, c.handler = nil, nil
	c.release(false)
	p.Taken = k.slot.Leave()
	return p, true
}

// Inherited is a connection as another process has left it.
type Inherited struct {
	// Progress is from its handler's last Checkpoint, or empty if the connection was being closed.
	Progress []byte
	// InputAt is zero, or a time by which more input had come.
	InputAt time.Time

	saved               *checkpoint.Saved
	fd                  int
	cookie              uint64
	unsent, intake, tls []byte
	inputVoid, reset    bool
}

var (
	errUncounted = errors.New("the kernel does not say how far the connection had come")
	errReset     = errors.New("the connection has been reset")
)

// Inherit works out where a connection stands. It may be called from any goroutine.
func Inherit(fd int, saved *checkpoint.Saved) (*Inherited, error) {
	in, r := &Inherited{saved: saved, fd: fd}, checkpoint.NewReader(saved.Record)
	var last, counted, secure bool
	r.Flags(&last, &counted, &secure, &in.inputVoid)
	cookie, read, written := r.Uint(), r.Uint(), r.Uint()
	if secure {
		in.tls = r.Bytes()
	}
	in.Progress = r.Rest()
	if actual, err := cookieOf(fd); err != nil || actual != cookie || r.Err() != nil {
		return nil, checkpoint.ErrEmpty // the slot has gone to another connection
	}
	if in.cookie, in.InputAt = cookie, inputCame(fd, read); last {
		var err error
		in.unsent, err = saved.Tape(checkpoint.Output)
		return in, err
	}
	hasRead, hasWritten, err := kernelCounts(fd)
	if t := tallyIn(saved.Tally()); t != nil {
		hasRead, hasWritten, err = t.in.total(read), t.out.total(written), nil
	}
	switch {
	case errors.Is(err, errReset):
		in.reset, in.inputVoid = true, in.inputVoid || !counted || !in.findPlaceAfterReset(read)
		return in, nil
	case !counted:
		return nil, errUncounted
	case err != nil:
		return nil, err
	}
	if hasRead < read || hasWritten > written {
		return nil, checkpoint.ErrDamaged
	}
	if owed := written - hasWritten; owed > 0 {
		if in.unsent, err = saved.Tape(checkpoint.Output); err != nil || owed > uint64(len(in.unsent)) {
			return nil, checkpoint.ErrDamaged
		}
		in.unsent = in.unsent[uint64(len(in.unsent))-owed:]
	}
	in.intake, err = saved.Intake(hasRead - read)
	return in, err
}

// Secure reports whether its client uses TLS. That is not known of a Unix socket without, which may be one end of a Splice.
func (in *Inherited) Secure() (secure, known bool) {
	address, err := syscall.Getsockname(in.fd)
	_, local := address.(*syscall.SockaddrUnix)
	return len(in.tls) > 0, len(in.tls) > 0 || err == nil && !local
}

// findPlaceAfterReset reports whether it has. If not, only the input that the checkpoint has is carried out.
func (in *Inherited) findPlaceAfterReset(read uint64) bool {
	hasRead, known := readBeforeReset(in.fd)
	if !known || hasRead < read {
		return false
	}
	var err error
	in.intake, err = in.saved.Intake(hasRead - read)
	return err == nil
}

// Resume adopts an inherited connection, and closes it on failure. The caller may Keep it, and must then call CatchUp.
func (l *Loop) Resume(in *Inherited, h Handler) (*Conn, error) {
	c := &Conn{loop: l, handler: h, inputVoid: in.inputVoid, foundReset: in.reset}
	var err error
	if c.link, err = l.driver.(inheritor).attachDescriptor(c, in.fd); err != nil {
		return nil, err
	}
	if l.conns[c] = struct{}{}; in.tls != nil {
		if c.tls, err = restoreTLS(c, in.tls); err != nil {
			c.handler = nil
			c.release(true)
			return nil, err
		}
	}
	if len(in.unsent) > 0 {
		l.fill(&c.out, in.unsent)
		c.touch()
	}
	return c, nil
}

// CatchUp gives the handler the input that came after the last checkpoint, and makes the connection this
// process's own. The handler must not act on that input until it returns.
func (c *Conn) CatchUp(in *Inherited) {
	if len(in.intake) > 0 {
		c.received(in.intake)
	}
	if c.kept != nil {
		c.checkpoint(false)
		c.register()
	} else {
		c.loop.keeper.Drop(in.cookie)
	}
	in.saved.Take() // if the keeper has not heard, it must not find a checkpoint that is out of date
	if c.inputVoid {
		c.ended()
	}
	if !in.InputAt.IsZero() && c.state == open && !c.paused {
		c.link.(keepable).receive() // or a cancel would overtake the request that it is for
	}
}

// Dismiss closes an inherited connection, after what it is still owed and a farewell.
func (l *Loop) Dismiss(in *Inherited, farewell []byte) error {
	c, err := l.Resume(in, deaf{})
	if err != nil {
		return err
	}
	in.saved.Take()
	l.keeper.Drop(in.cookie)
	c.Write(farewell)
	c.Close()
	return nil
}

type deaf struct{}

func (deaf) Receive([]byte) {}
func (deaf) Drained()       {}
func (deaf) Closed()        {}
