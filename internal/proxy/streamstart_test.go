package proxy

import (
	"io"
	"slices"
	"strings"
	"testing"
)

func TestAStreamBeginsTogetherWithItsFirstMessage(t *testing.T) {
	const row, ready, copyBoth, notice = "d\x00\x00\x00\x0aW\x00\x00\x00\x04W", "Z\x00\x00\x00\x05I", "W\x00\x00\x00\x07\x00\x00\x00", "N\x00\x00\x00\x05\x00"
	keepalive := "d\x00\x00\x00\x16k" + strings.Repeat("\x01", 17)
	for _, start := range []string{copyBoth + keepalive, copyBoth + notice + keepalive, copyBoth, copyBoth + keepalive[:3]} {
		said := row + row + ready + start
		for size := 1; size <= len(said); size++ {
			var packets []io.Reader
			for packet := range slices.Chunk([]byte(said), size) {
				packets = append(packets, strings.NewReader(string(packet)))
			}
			var reads []string
			var err error
			for r, buffer, n := newSenderReader(io.MultiReader(packets...)), make([]byte, tunnelChunk), 0; err == nil; {
				n, err = r.Read(buffer)
				reads = append(reads, string(buffer[:n]))
			}
			if strings.Join(reads, "") != said || !slices.ContainsFunc(reads, func(read string) bool { return strings.Contains(read, start) }) {
				t.Fatalf("in packets of %d bytes, %q is passed on as %q", size, said, reads)
			}
		}
	}
}
