package control

import (
	"encoding/binary"
	"errors"
	"time"
)

// A frontier request is the catalog value that the proxy has acted on. A reply
// is its own length, five numbers, and for each replica a position, the length
// of its name and the name. Numbers are big-endian. With Hold, which only a proxy
// that holds replies is sent, Written and AsyncBelow come first as nameless replicas.
// Settled is one more, for a proxy that has asked for it.
const (
	requestSize      = 8
	replyHeaderSize  = 4 + 5*8
	replicaEntrySize = 8 + 1
	maxReplySize     = 1 << 20
)

var errBadFrontier = errors.New("malformed frontier reply")

// AppendFrontierRequest appends one request to dst. seenCatalog is the latest
// Frontier.Catalog that the proxy has acted on. Requests may be pipelined, and
// each gets one reply, in order.
func AppendFrontierRequest(dst []byte, seenCatalog uint64) []byte {
	return binary.BigEndian.AppendUint64(dst, seenCatalog)
}

// AppendFrontier appends the reply that ParseFrontier reads.
func AppendFrontier(dst []byte, f *Frontier) []byte {
	start := len(dst)
	dst = append(dst, 0, 0, 0, 0)
	for _, v := range [...]uint64{f.Epoch, uint64(f.Fresh), uint64(f.Safe), uint64(f.Lease), f.Catalog} {
		dst = binary.BigEndian.AppendUint64(dst, v)
	}
	if f.Hold {
		dst = append(binary.BigEndian.AppendUint64(dst, uint64(f.Written)), 0)
		dst = append(binary.BigEndian.AppendUint64(dst, uint64(f.AsyncBelow)), 0)
	}
	if f.Settled != 0 {
		dst = append(binary.BigEndian.AppendUint64(dst, uint64(f.Settled)), 0)
	}
	for _, r := range f.Replicas {
		dst = binary.BigEndian.AppendUint64(dst, uint64(r.Replayed))
		dst = append(append(dst, byte(len(r.Name))), r.Name...) // a name has at most 63 bytes
	}
	binary.BigEndian.PutUint32(dst[start:], uint32(len(dst)-start))
	return dst
}

// ParseFrontier reads the reply at the start of p into f and returns its
// length, or zero if p holds only part of one. It reuses f.Replicas, and
// allocates only when the list of names has changed.
func ParseFrontier(p []byte, f *Frontier) (n int, err error) {
	if len(p) < 4 {
		return 0, nil
	}
	size := binary.BigEndian.Uint32(p)
	if size < replyHeaderSize || size > maxReplySize {
		return 0, errBadFrontier
	}
	if n = int(size); len(p) < n {
		return 0, nil
	}
	number := func(i int) uint64 { return binary.BigEndian.Uint64(p[4+8*i:]) }
	f.Epoch, f.Fresh, f.Safe = number(0), LSN(number(1)), LSN(number(2))
	f.Lease, f.Catalog = time.Duration(number(3)), number(4)

	rest := p[replyHeaderSize:n]
	f.Written, f.AsyncBelow, f.Settled = 0, 0, 0
	if f.Hold = len(rest) >= 2*replicaEntrySize && rest[8] == 0 && rest[replicaEntrySize+8] == 0; f.Hold {
		f.Written, f.AsyncBelow = LSN(binary.BigEndian.Uint64(rest)), LSN(binary.BigEndian.Uint64(rest[replicaEntrySize:]))
		rest = rest[2*replicaEntrySize:]
	}
	if len(rest) >= replicaEntrySize && rest[8] == 0 && binary.BigEndian.Uint64(rest) != 0 {
		f.Settled, rest = LSN(binary.BigEndian.Uint64(rest)), rest[replicaEntrySize:]
	}

	previous := f.Replicas
	f.Replicas = f.Replicas[:0]
	for len(rest) > 0 {
		if len(rest) < replicaEntrySize || len(rest) < replicaEntrySize+int(rest[8]) {
			return 0, errBadFrontier
		}
		name := rest[replicaEntrySize : replicaEntrySize+int(rest[8])]
		r := Replica{Replayed: LSN(binary.BigEndian.Uint64(rest))}
		if i := len(f.Replicas); i < len(previous) && previous[i].Name == string(name) {
			r.Name = previous[i].Name
		} else {
			r.Name = string(name)
		}
		f.Replicas = append(f.Replicas, r)
		rest = rest[replicaEntrySize+len(name):]
	}
	return n, nil
}
