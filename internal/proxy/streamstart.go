package proxy

import (
	"bufio"
	"io"
	"regexp"
	"sync/atomic"

	"holdfast/internal/shared/wire"
)

// A subscriber's apply worker learns the slot's confirmed position from the keepalive with which a stream begins. If it has a moment
// without that, it lets a table's first synchronization end too early, and the rows in between are lost.
// So a connection's first CopyBothResponse waits, and goes out together with what follows it. A later one may be followed by nothing.

// senderReader reads what a WAL sender says, into buffers of tunnelChunk bytes.
type senderReader struct {
	in       *bufio.Reader
	left     int // of the message that is being passed on
	streamed bool
	physical atomic.Bool // the client has asked for a stream that begins with no keepalive
}

func newSenderReader(server io.Reader) *senderReader {
	return &senderReader{in: bufio.NewReaderSize(server, tunnelChunk)}
}

var physicalStart = regexp.MustCompile(`(?i)^\s*START_REPLICATION\s+(SLOT\s+("\w+"|\w+)\s+)?(PHYSICAL\s+)?[0-9A-F]+/`)

// noteCommand takes what the client says, before the server gets it.
func (r *senderReader) noteCommand(said []byte) {
	r.physical.Store(physicalStart.Match(commandIn(said)))
}

// commandIn is nil unless the client has said just one Query. The text keeps its final zero.
func commandIn(said []byte) []byte {
	if len(said) > wire.HeaderSize && said[0] == 'Q' && wire.Size(said) == len(said) {
		return said[wire.HeaderSize:]
	}
	return nil
}

func (r *senderReader) Read(p []byte) (int, error) {
	const copyBoth, notice = 'W', 'N'
	if !r.streamed && r.left == 0 {
		kind, end := r.peek(0)
		r.streamed = kind == copyBoth || kind == 0
		for more := kind == copyBoth && !r.physical.Load(); more; more = kind == notice {
			kind, end = r.peek(end)
		}
		if r.streamed {
			_, _ = r.in.Peek(end) // the next read has any error
		}
	}
	if r.streamed {
		return r.in.Read(p)
	}
	buffered, _ := r.in.Peek(r.in.Buffered()) // it cannot fail
	for r.left < len(buffered) && buffered[r.left] != copyBoth && wire.Size(buffered[r.left:]) > 0 {
		r.left += wire.Size(buffered[r.left:])
	}
	n, err := r.in.Read(p[:min(len(p), r.left)])
	r.left -= n
	return n, err
}

// peek waits for the header of the message at that offset. The kind is zero if there is none.
func (r *senderReader) peek(offset int) (kind byte, end int) {
	buffered, err := r.in.Peek(offset + wire.HeaderSize)
	if err != nil || wire.Size(buffered[offset:]) < 0 {
		return 0, 0
	}
	return buffered[offset], offset + wire.Size(buffered[offset:])
}
