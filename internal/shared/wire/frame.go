// Package wire frames PostgreSQL protocol messages on byte slices, without
// allocating. Code off the hot path uses pgproto3 for whole messages.
package wire

import (
	"bytes"
	"encoding/binary"
	"iter"
)

// HeaderSize is the length of a message's type byte and length word.
const HeaderSize = 5

// Types of the messages that a client sends.
const (
	Bind         = 'B'
	Close        = 'C'
	CopyData     = 'd'
	CopyDone     = 'c'
	CopyFail     = 'f'
	Describe     = 'D'
	Execute      = 'E'
	Flush        = 'H'
	FunctionCall = 'F'
	Parse        = 'P'
	Query        = 'Q'
	Sync         = 'S'
	Terminate    = 'X'
)

// Types of the messages that a server sends.
const (
	BackendKeyData       = 'K'
	BindComplete         = '2'
	CloseComplete        = '3'
	CommandComplete      = 'C'
	CopyInResponse       = 'G'
	DataRow              = 'D'
	EmptyQueryResponse   = 'I'
	ErrorResponse        = 'E'
	NoData               = 'n'
	NoticeResponse       = 'N'
	NotificationResponse = 'A'
	ParameterDescription = 't'
	ParameterStatus      = 'S'
	ParseComplete        = '1'
	PortalSuspended      = 's'
	ReadyForQuery        = 'Z'
	RowDescription       = 'T'
)

// Transaction statuses, as ReadyForQuery reports them.
const (
	Idle    = 'I'
	InBlock = 'T'
	Failed  = 'E'
)

// Size returns the whole length of the message that starts p. It returns 0
// while the header is incomplete and -1 if the length word is impossible.
func Size(p []byte) int {
	if len(p) < HeaderSize {
		return 0
	}
	n := int(int32(binary.BigEndian.Uint32(p[1:])))
	if n < 4 {
		return -1
	}
	return n + 1
}

// First returns the message that starts p, or nil if it has not all come.
func First(p []byte) []byte {
	if n := Size(p); n > 0 && n <= len(p) {
		return p[:n:n]
	}
	return nil
}

// Messages yields the whole messages at the start of p.
func Messages(p []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for msg := First(p); msg != nil && yield(msg); msg = First(p) {
			p = p[len(msg):]
		}
	}
}

// Begin appends the header of a message. End completes it, given the length
// that dst had before Begin.
func Begin(dst []byte, kind byte) []byte { return append(dst, kind, 0, 0, 0, 4) }

// End writes the length of the message that starts at dst[start].
func End(dst []byte, start int) []byte {
	binary.BigEndian.PutUint32(dst[start+1:], uint32(len(dst)-start-1))
	return dst
}

// AppendString appends s and its terminator.
func AppendString[T string | []byte](dst []byte, s T) []byte { return append(append(dst, s...), 0) }

// AppendText appends a message whose body is the given strings, such as
// Query, CommandComplete or ParameterStatus.
func AppendText[T string | []byte](dst []byte, kind byte, texts ...T) []byte {
	start := len(dst)
	dst = Begin(dst, kind)
	for _, s := range texts {
		dst = AppendString(dst, s)
	}
	return End(dst, start)
}

// AppendReady appends a ReadyForQuery.
func AppendReady(dst []byte, status byte) []byte {
	return append(dst, ReadyForQuery, 0, 0, 0, 5, status)
}

// Reader takes fields from the front of a message body. Reading past the end
// gives zero values and sets Short. Returned slices share the body's memory.
type Reader struct {
	Rest  []byte
	Short bool
	// Unterminated says that the first field to be cut short was a string.
	Unterminated bool
}

// Body returns a Reader over the body of the whole message msg.
func Body(msg []byte) Reader { return Reader{Rest: msg[HeaderSize:]} }

// Bytes takes n bytes.
func (r *Reader) Bytes(n int) []byte {
	if n < 0 || n > len(r.Rest) {
		r.Rest, r.Short = nil, true
		return nil
	}
	p := r.Rest[:n:n]
	r.Rest = r.Rest[n:]
	return p
}

// String takes a terminated string and drops the terminator.
func (r *Reader) String() []byte {
	n := bytes.IndexByte(r.Rest, 0)
	if n < 0 {
		r.Rest, r.Short, r.Unterminated = nil, true, r.Unterminated || !r.Short
		return nil
	}
	p := r.Rest[:n:n]
	r.Rest = r.Rest[n+1:]
	return p
}

// Byte takes one byte.
func (r *Reader) Byte() byte {
	if p := r.Bytes(1); p != nil {
		return p[0]
	}
	return 0
}

// Uint16 takes a count or a format code.
func (r *Reader) Uint16() int {
	if p := r.Bytes(2); p != nil {
		return int(binary.BigEndian.Uint16(p))
	}
	return 0
}

// Int32 takes a signed word.
func (r *Reader) Int32() int {
	if p := r.Bytes(4); p != nil {
		return int(int32(binary.BigEndian.Uint32(p)))
	}
	return 0
}

// Value takes a parameter or a column, which is nil for NULL.
func (r *Reader) Value() []byte {
	n := r.Int32()
	if n == -1 {
		return nil
	}
	return r.Bytes(n)
}

// EndBefore is End for a message that starts dst, and of which so many more bytes follow elsewhere.
func EndBefore(dst []byte, more int) []byte {
	binary.BigEndian.PutUint32(dst[1:], uint32(len(dst)-1+more))
	return dst
}
