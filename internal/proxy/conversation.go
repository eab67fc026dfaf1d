package proxy

import (
	"context"
	"errors"
	"io"
	"net"
	"os"

	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

const (
	// maxCommand bounds a message of a consumer's.
	maxCommand = 1 << 20
	// heldOutput is how much of a result goes out for each wait for the quorum.
	heldOutput = 1 << 20
)

var errBadLength = &wire.Error{Severity: wire.SeverityFatal, Code: "08P01", Message: "invalid message length", Detail: "A message on a replication connection can have up to 1 MiB."}

// audience says what becomes of the reply to a request.
type audience int

const (
	shown    audience = iota
	held              // it is shown once the quorum has what it may rest on
	streamed          // the same, and without waiting for more of it
	unseen            // the request is the proxy's own
)

// conversation is a replication connection, on which the server has one request at a time.
// It runs in the dialogue's script, since only that may use the client's connection.
type conversation struct {
	ctx       context.Context
	client    io.ReadWriter // a read ends as at a deadline when replies has something
	server    net.Conn
	sender    *senderReader
	replies   <-chan []byte // the server's, in pieces, with nil for the end
	awaitSafe func() error

	said   []byte // by the client, and yet to be acted on
	buffer [tunnelChunk]byte
	out    []byte // for the client

	message  []byte // of the server's: as much of it as must be read whole
	passing  int    // bytes of that message that go on unread
	audience audience
	busy     bool // the server has a request
	failed   bool // and has answered it with an error

	status   byte
	reported session.Settings
}

func (c *conversation) lexing() effects.Lexing { return session.NewParameters(&c.reported).Lexing }

// next returns the client's next message, but for those of a stream, which go straight on.
func (c *conversation) next() ([]byte, error) {
	for {
		if err := errors.Join(c.passStream(), c.flush()); err != nil {
			return nil, err
		}
		if msg := wire.First(c.said); msg != nil {
			c.said = c.said[len(msg):]
			return msg, nil
		}
		if err := c.listen(); err != nil {
			return nil, err
		}
	}
}

// run sends a Query and takes its reply, of which ReadyForQuery is never passed on. It reports whether that had no error.
func (c *conversation) run(text string, to audience) (ok bool, err error) {
	query := wire.AppendText(nil, wire.Query, text)
	c.sender.noteCommand(query)
	c.audience, c.busy, c.failed = to, true, false
	for _, err = c.server.Write(query); err == nil && c.busy; {
		if err = c.passStream(); err == nil {
			err = c.listen()
		}
		ends := err != nil || !c.busy || len(c.out) >= heldOutput
		if to == shown && err == nil || to == held && ends || to == streamed && (ends || len(c.replies) == 0) {
			err = errors.Join(c.flush(), err)
		}
	}
	c.audience = shown
	return !c.failed, err
}

// passStream gives the server the messages that are no requests.
func (c *conversation) passStream() error {
	size := 0
	for msg := range wire.Messages(c.said) {
		if kind := msg[0]; kind != wire.CopyData && kind != wire.CopyDone && kind != wire.CopyFail && kind != wire.Terminate {
			break
		}
		size += len(msg)
	}
	if next := wire.Size(c.said[size:]); next < 0 || next > maxCommand {
		_, err := c.client.Write(errBadLength.Append(nil))
		return errors.Join(errBadLength, err)
	}
	if size == 0 {
		return nil
	}
	_, err := c.server.Write(c.said[:size])
	c.said = c.said[size:]
	return err
}

// listen waits for either side to say something.
func (c *conversation) listen() error {
	if len(c.said) <= maxCommand { // or else it has sent requests ahead
		n, err := c.client.Read(c.buffer[:])
		if c.said = append(c.said, c.buffer[:n]...); !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
	}
	select {
	case piece := <-c.replies:
		if piece == nil {
			return io.EOF
		}
		return c.hear(piece)
	case <-c.ctx.Done():
		return c.ctx.Err()
	}
}

// hear takes a piece of the server's output.
func (c *conversation) hear(piece []byte) error {
	for len(piece) > 0 {
		if n := min(c.passing, len(piece)); n > 0 {
			c.show(piece[:n])
			c.passing, piece = c.passing-n, piece[n:]
			continue
		}
		n := min(max(wire.HeaderSize, wire.Size(c.message))-len(c.message), len(piece))
		c.message, piece = append(c.message, piece[:n]...), piece[n:]
		switch kind, size := c.message[0], wire.Size(c.message); {
		case size < 0:
			return errBadLength
		case size == 0:
		case kind != wire.ReadyForQuery && kind != wire.ParameterStatus:
			c.failed = c.failed || kind == wire.ErrorResponse
			c.show(c.message)
			c.passing, c.message = size-wire.HeaderSize, c.message[:0]
		case size == len(c.message):
			c.note(c.message)
			c.message = c.message[:0]
		}
	}
	return nil
}

func (c *conversation) note(msg []byte) {
	body := wire.Body(msg)
	if msg[0] == wire.ReadyForQuery {
		c.status, c.busy = body.Byte(), false
		return
	}
	c.reported.Set(string(body.String()), string(body.String()))
	c.out = append(c.out, msg...)
}

func (c *conversation) show(output []byte) {
	if c.audience != unseen {
		c.out = append(c.out, output...)
	}
}

func (c *conversation) flush() error {
	if len(c.out) == 0 {
		return nil
	}
	if c.audience == held || c.audience == streamed {
		if err := c.awaitSafe(); err != nil {
			return err
		}
	}
	_, err := c.client.Write(c.out)
	c.out = c.out[:0]
	return err
}
