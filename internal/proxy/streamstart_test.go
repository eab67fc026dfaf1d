package proxy

import (
	"io"
	"slices"
	"strings"
	"testing"
)

func TestOnlyAPhysicalStreamBeginsAlone(t *testing.T) {
	const copyBoth, next = "W\x00\x00\x00\x07\x00\x00\x00", "d\x00\x00\x00\x05k"
	for command, want := range map[string]string{
		"START_REPLICATION 0/1A":                                copyBoth,
		`START_REPLICATION SLOT "a" PHYSICAL A/1 TIMELINE 2`:    copyBoth,
		"START_REPLICATION SLOT a LOGICAL 0/0":                  copyBoth + next,
		`START_REPLICATION SLOT "physical" LOGICAL 0/0 (a 'b')`: copyBoth + next,
	} {
		r, buffer := newSenderReader(io.MultiReader(strings.NewReader(copyBoth), strings.NewReader(next))), make([]byte, tunnelChunk)
		r.noteCommand(append([]byte{'Q', 0, 0, 0, byte(len(command) + 5)}, command+"\x00"...))
		if n, err := r.Read(buffer); string(buffer[:n]) != want {
			t.Errorf("after %s, the first read is %q (error: %v)", command, buffer[:n], err)
		}
	}
}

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
