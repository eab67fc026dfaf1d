package control

import (
	"encoding/binary"
	"errors"
	"time"
)

// A frontier request is two numbers and a byte of flags. A reply is its own length,
// eleven numbers, a byte of flags and BusyProxies, and for each replica a position, the length of its
// name and the name. Numbers are big-endian.
const (
	RequestSize      = 2*8 + 1
	replyHeaderSize  = 4 + 11*8 + 1
	replicaEntrySize = 8 + 1
	replyFlags       = 3
	maxReplySize     = 1 << 20
)

// MostRequests is how many frontier requests a proxy may have sent whose replies it has not acted on.
const MostRequests = 8

var errBadFrontier = errors.New("malformed frontier reply")

// AppendFrontierRequest appends one request to dst. Requests may be pipelined, and
// each gets one reply, in order.
func AppendFrontierRequest(dst []byte, r FrontierRequest) []byte {
	dst = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, r.Catalog), r.Demand)
	return append(dst, packFlags(r.Replaying, r.Waiting, r.NeedsVisible, r.NeedsFlush, r.Gaining, r.ProvesNothing))
}

// ParseFrontierRequest reads the request at the start of p and returns its length,
// or zero if p holds only part of one.
func ParseFrontierRequest(p []byte, r *FrontierRequest) int {
	if len(p) < RequestSize {
		return 0
	}
	r.Catalog, r.Demand = binary.BigEndian.Uint64(p), binary.BigEndian.Uint64(p[8:])
	unpackFlags(p[16], &r.Replaying, &r.Waiting, &r.NeedsVisible, &r.NeedsFlush, &r.Gaining, &r.ProvesNothing)
	return RequestSize
}

func packFlags(flags ...bool) (packed byte) {
	for i, flag := range flags {
		if flag {
			packed |= 1 << i
		}
	}
	return packed
}

func unpackFlags(packed byte, flags ...*bool) {
	for i, flag := range flags {
		*flag = packed&(1<<i) != 0
	}
}

// AppendFrontier appends the reply that ParseFrontier reads.
func AppendFrontier(dst []byte, f *Frontier) []byte {
	start := len(dst)
	dst = append(dst, 0, 0, 0, 0)
	for _, v := range [...]uint64{
		f.Epoch, uint64(f.Fresh), uint64(f.Safe), uint64(f.Lease), f.Catalog,
		uint64(f.Written), uint64(f.AsyncBelow), uint64(f.Inserted), uint64(f.Visible), f.Follows, f.Demand,
	} {
		dst = binary.BigEndian.AppendUint64(dst, v)
	}
	dst = append(dst, packFlags(f.Hold, f.Replaying, f.Wary)|byte(min(f.BusyProxies, 0xff>>replyFlags))<<replyFlags)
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
	f.Lease, f.Catalog, f.Written, f.AsyncBelow = time.Duration(number(3)), number(4), LSN(number(5)), LSN(number(6))
	f.Inserted, f.Visible, f.Follows, f.Demand = LSN(number(7)), LSN(number(8)), number(9), number(10)
	unpackFlags(p[replyHeaderSize-1], &f.Hold, &f.Replaying, &f.Wary)
	f.BusyProxies = int(p[replyHeaderSize-1] >> replyFlags)

	rest := p[replyHeaderSize:n]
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
