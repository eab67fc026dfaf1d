package netloop

import (
	"encoding/binary"
	"sync/atomic"
	"unsafe"

	"holdfast/internal/proxy/checkpoint"
)

// The kernel keeps no counts for a Unix socket. But recvmmsg and sendmmsg store their result in the caller's memory before
// they return, and so before the caller can die. That memory is shared. See journal/unix-socket.md.

// tally counts the bytes of a kept Unix socket.
type tally struct{ in, out call }

// call begins with a struct mmsghdr, as 64-bit Linux has it. It has no pointers, since it is outside the collector's sight.
type call struct {
	name, nameLen, iov, iovLen, control, controlLen, flags uintptr
	// counts is the kernel's msg_len and then, in what would be padding, the sum of the earlier ones.
	counts       atomic.Uint64
	base, length uintptr // the struct iovec
}

func tallyIn(memory []byte) *tally {
	const _ = checkpoint.TallySize - unsafe.Sizeof(tally{})
	return (*tally)(unsafe.Pointer(unsafe.SliceData(memory)))
}

// settle adds the kernel's result to the sum, by one store, and returns it.
func (c *call) settle() int {
	var word [8]byte
	order := binary.NativeEndian
	order.PutUint64(word[:], c.counts.Load())
	latest, earlier := order.Uint32(word[:]), order.Uint32(word[4:])
	order.PutUint32(word[:], 0)
	order.PutUint32(word[4:], earlier+latest)
	c.counts.Store(order.Uint64(word[:]))
	return int(latest)
}

// total returns the count, which is within 2 GB of near.
func (c *call) total(near uint64) uint64 {
	counts := c.counts.Load()
	return near + uint64(int32(uint32(counts)+uint32(counts>>32)-uint32(near)))
}
