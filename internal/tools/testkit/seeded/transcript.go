package seeded

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/wire"
)

// Trace asks for a line about each message and each fault.
var Trace = flag.Bool("trace-wire", false, "print every message that a simulated client or server is sent")

// Recorder has the transcripts of one schedule.
type Recorder struct{ transcripts []*Transcript }

// Transcript is a digest of the messages that one connection was sent. It leaves
// out what the relay draws at random, and how the bytes were cut into writes.
type Transcript struct {
	Name string
	// Watch sees each whole message, if it is set.
	Watch func(msg []byte)

	partial []byte
	aliases map[[32]byte]uint16 // numbered as they first appear
	sum     uint64
}

// Record begins the transcript of a client or a server.
func (r *Recorder) Record(kind string) *Transcript {
	c := &Transcript{Name: fmt.Sprint(kind, len(r.transcripts)), aliases: map[[32]byte]uint16{}}
	r.transcripts = append(r.transcripts, c)
	return c
}

// Digest covers every transcript.
func (r *Recorder) Digest() (sum uint64) {
	for _, c := range r.transcripts {
		sum = fold(sum, c.sum)
	}
	return sum
}

// Add takes the connection's next bytes.
func (c *Transcript) Add(now time.Duration, p []byte) {
	c.partial = append(c.partial, p...)
	rest := c.partial
	for n := wire.Size(rest); n > 0 && n <= len(rest); n = wire.Size(rest) {
		if c.Watch != nil {
			c.Watch(rest[:n])
		}
		c.mask(rest[:n])
		if c.sum = xxh3.HashSeed(rest[:n], c.sum); *Trace {
			fmt.Printf("%v %s < %c %.200q\n", now, c.Name, rest[0], rest[wire.HeaderSize:n])
		}
		rest = rest[n:]
	}
	c.partial = append(c.partial[:0], rest...)
}

// Torn reports whether the last message is incomplete.
func (c *Transcript) Torn() bool { return len(c.partial) > 0 }

func (c *Transcript) mask(msg []byte) {
	switch msg[0] {
	case wire.BackendKeyData:
		clear(msg[wire.HeaderSize:])
	case wire.Bind:
		maskToken(msg)
	}
	for {
		_, msg, _ = bytes.Cut(msg, []byte(session.ReservedPrefix))
		if len(msg) <= 32 {
			return
		}
		if alias := [32]byte(msg); msg[32] == 0 && len(bytes.Trim(alias[:], "0123456789abcdef")) == 0 {
			if c.aliases[alias] == 0 {
				c.aliases[alias] = uint16(len(c.aliases)) + 1
			}
			copy(msg, "................................")
			binary.BigEndian.PutUint16(msg, c.aliases[alias])
		}
	}
}

// maskToken replaces a marker's token, which is enciphered under a random key.
func maskToken(bind []byte) {
	const mask = "ATOKENOFTWENTYSIXLETTERSXX"
	run := 0
	for i, b := range bind {
		if run++; (b < 'A' || b > 'Z') && (b < '2' || b > '7') {
			run = 0
		} else if run == len(mask) {
			copy(bind[i+1-run:], mask)
		} else if run > len(mask) {
			bind[i] = 'X' // its author has a random PID
		}
	}
}
