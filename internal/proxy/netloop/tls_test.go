package netloop

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"holdfast/internal/shared/tlsrecord"
)

// BenchmarkIdleConnection reports the heap that one holds after an exchange of the given size.
func BenchmarkIdleConnection(b *testing.B) {
	for _, way := range []struct {
		secure bool
		size   int
	}{{false, readSize}, {true, 64}, {true, readSize}} {
		b.Run(fmt.Sprintf("tls=%v/size=%d", way.secure, way.size), func(b *testing.B) {
			b.ReportMetric(idleCost(b, way.secure, way.size), "B/conn")
		})
	}
}

// idleCost returns the heap that a connection holds once it has echoed size bytes.
func idleCost(t testing.TB, secure bool, size int) float64 {
	heap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	const conns = 300
	r, p := newRig(t, newNativeDriver, secure), random(size)
	var handlers []*recorder
	for range conns {
		h, far := r.connect(echo)
		r.send(far, p)
		r.expect(far, p)
		handlers = append(handlers, h)
	}
	r.do(func() {})
	held := heap()
	r.do(func() {
		for _, h := range handlers {
			h.Abort()
			h.Conn, h.onReceive = nil, nil
		}
	})
	r.do(func() {})
	return (held - heap()) / conns
}

// Connections share the loop's buffers while each is part of the way through a record.
func TestRecordsThatArriveInPartsStayApart(t *testing.T) {
	r := newRig(t, newNativeDriver, true)
	var group sync.WaitGroup
	for i := range 8 {
		_, far := r.connect(echo)
		s, _, _ := unwrap(far)
		s.Conn = dribbler{s.Conn, 500 + 997*i}
		group.Go(func() {
			for size := 1; size < 3*tlsrecord.MaxText; size += size/3 + i + 1 {
				p, got := random(size), make([]byte, size)
				_, errWrite := far.Write(p)
				_, errRead := io.ReadFull(far, got)
				if err := errors.Join(errWrite, errRead); err != nil || !bytes.Equal(got, p) {
					t.Errorf("%d bytes came back changed: %v", size, err)
					return
				}
			}
		})
	}
	group.Wait()
}

// dribbler writes a piece at a time.
type dribbler struct {
	net.Conn
	piece int
}

func (d dribbler) Write(p []byte) (int, error) {
	for piece := range slices.Chunk(p, d.piece) {
		if _, err := d.Conn.Write(piece); err != nil {
			return 0, err
		}
		time.Sleep(50 * time.Microsecond)
	}
	return len(p), nil
}

func TestStoredTLSGoesOnFromAnyByte(t *testing.T) {
	r := newRig(t, newNativeDriver, true)
	h, far := r.connect(echo)
	s, _, _ := unwrap(far)
	s.Conn = afterEachByte{s.Conn, func() {
		r.do(func() {
			h.tls.seal(false)
			restored, err := restoreTLS(h.Conn, h.tls.appendState(nil))
			if err != nil || !restored.portable() {
				t.Errorf("the state cannot be restored: %v", err)
				return
			}
			h.tls = restored
		})
	}}
	for size := range 10 {
		p := random(1 + size)
		r.send(far, p)
		r.expect(far, p)
	}
	r.do(func() {
		state := h.tls.appendState(nil)
		for n := range state {
			if _, err := restoreTLS(h.Conn, state[:n]); err == nil {
				t.Errorf("%d bytes of %d were taken for a state", n, len(state))
			}
		}
	})
}

type afterEachByte struct {
	net.Conn
	do func()
}

func (a afterEachByte) Write(p []byte) (int, error) {
	for b := range slices.Chunk(p, 1) {
		if _, err := a.Conn.Write(b); err != nil {
			return 0, err
		}
		a.do()
	}
	return len(p), nil
}
