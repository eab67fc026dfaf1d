package proxy

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// heapWatch is what the loop has last seen of the collector.
type heapWatch struct {
	next   time.Duration
	limit  int
	cycles uint64
	seenAt time.Duration // when that last changed, or a collection was asked for
}

// watchHeap has the collector keep within the bound on memory, and tells the relay what each collection has left.
func (p *Proxy) watchHeap() {
	const every = 5 * time.Millisecond
	h, now := &p.heap, world{p}.Now()
	if now < h.next {
		return
	}
	h.next = now + every
	// The last quarter is for the program, the parser, and the time that a collection takes.
	all, arena := p.current.Load().relay.MaxMemory, p.keeper.Arena
	if limit := all/4*3 - arena.Resident()>>20<<20; limit != h.limit {
		h.limit = limit
		arena.Limit(all / 16)
		debug.SetMemoryLimit(int64(limit))
	}
	samples := [...]metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}}
	if metrics.Read(samples[:]); samples[0].Value.Uint64() != h.cycles {
		h.cycles, h.seenAt = samples[0].Value.Uint64(), now
		p.relay.Collected(int(samples[1].Value.Uint64()))
	} else if p.relay.ShortOfMemory() && now-h.seenAt > time.Second {
		h.seenAt = now
		go runtime.GC() // sessions may have left, and a quiet proxy would never find out
	}
}
