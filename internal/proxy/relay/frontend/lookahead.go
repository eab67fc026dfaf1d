// Package frontend reads a client's messages: whether one is well formed, what the proxy can answer
// by itself, and what the input that has already come says of the client's next steps.
package frontend

import (
	"slices"

	"holdfast/internal/shared/wire"
)

// Alike returns the message of n bytes that starts p, with the whole ones of its
// type that follow it, as far as they fit in limit. Rows are handled in such runs.
func Alike(p []byte, n, limit int) []byte {
	for limit = min(limit, len(p)); n < limit && p[n] == p[0]; {
		next := wire.Size(p[n:])
		if next <= 0 || next > limit-n {
			break
		}
		n += next
	}
	return p[:n]
}

// Whole returns the length of the whole messages that start the input.
func Whole(input []byte) (n int) {
	for msg := range wire.Messages(input) {
		n += len(msg)
	}
	return n
}

// HasAllOfCopy reports whether the client has sent all the data of a COPY without waiting to be asked, as pgx does.
func HasAllOfCopy(input []byte) bool {
	for msg := range wire.Messages(input) {
		if msg[0] != wire.CopyData {
			return msg[0] == wire.CopyDone
		}
	}
	return false
}

// IsLastBeforeSync reports whether the input starts with the rest of one statement's Parse, Bind, Describe and Execute, and then a Sync.
func IsLastBeforeSync(input []byte) bool {
	rest := []byte{wire.Parse, wire.Bind, wire.Describe, wire.Execute}
	for msg := range wire.Messages(input) {
		at := slices.Index(rest, msg[0])
		if at < 0 {
			return msg[0] == wire.Sync && len(rest) == 0
		}
		rest = rest[at+1:]
	}
	return false
}

// SyncFollows reports whether the second message has come, and is a Sync.
func SyncFollows(input []byte) bool {
	seen := 0
	for msg := range wire.Messages(input) {
		if seen++; seen == 2 {
			return msg[0] == wire.Sync
		}
	}
	return false
}

// RunsMore reports whether the input would run a statement. inRead says that those up to the next Sync are known to be reads.
func RunsMore(input []byte, inRead bool) bool {
	for msg := range wire.Messages(input) {
		switch kind := msg[0]; {
		case kind == wire.Sync:
			inRead = false
		case kind == wire.Query, kind == wire.FunctionCall, kind == wire.Execute && !inRead:
			return true
		}
	}
	return false
}

// RunsToItsEnd reports whether the portal of the Bind that begins the input is executed next, and is then done with.
func RunsToItsEnd(bind, input []byte, inBlock bool) bool {
	head, executed := wire.Body(bind), false
	portal := head.String()
	for msg := range wire.Messages(input[len(bind):]) {
		switch body := wire.Body(msg); {
		case msg[0] == wire.Describe, msg[0] == wire.Close:
		case executed:
			return msg[0] == wire.Sync && !inBlock
		case msg[0] != wire.Execute || !slices.Equal(body.String(), portal):
			return false
		case body.Int32() == 0:
			return true
		default:
			executed = true
		}
	}
	return false
}

// ParsesUnnamed reports whether the batch that has reached a place in the input has a Parse of the unnamed statement, there or earlier.
func ParsesUnnamed(input []byte, place int) (parses bool) {
	for msg := range wire.Messages(input) {
		parses = parses || msg[0] == wire.Parse && len(msg) > wire.HeaderSize && msg[wire.HeaderSize] == 0
		if place -= len(msg); place < 0 {
			break
		}
		parses = parses && msg[0] != wire.Sync && msg[0] != wire.Query
	}
	return parses
}
