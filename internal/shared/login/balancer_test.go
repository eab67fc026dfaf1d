package login

import (
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"
	"testing/iotest"

	"holdfast/internal/shared/wire"
)

// fromBalancer is a connection whose input comes a byte at a time.
type fromBalancer struct {
	net.Conn
	input *strings.Reader
}

func (c fromBalancer) Read(p []byte) (int, error) { return iotest.OneByteReader(c.input).Read(p) }
func (fromBalancer) RemoteAddr() net.Addr         { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 5), Port: 5} }

func FuzzProxyHeader(f *testing.F) {
	const signature, ends, next = "\r\n\r\n\x00\r\nQUIT\n", "\xc6\x33\x64\x07\xc0\x00\x02\x05\x01\x00\x15\x38", "the startup packet"
	known := map[string]string{
		"PROXY TCP4 198.51.100.7 192.0.2.5 256 5432\r\n":               "198.51.100.7:256",
		"PROXY TCP6 2001:db8::7 2001:db8::5 256 5432\r\n":              "[2001:db8::7]:256",
		"PROXY TCP6 ::ffff:198.51.100.7 ::ffff:192.0.2.5 256 5432\r\n": "198.51.100.7:256",
		"PROXY UNKNOWN\r\n":                                     "192.0.2.5:5",
		signature + "\x21\x11\x00\x0c" + ends:                   "198.51.100.7:256",
		signature + "\x21\x11\x00\x10" + ends + "\x04\x00\x01x": "198.51.100.7:256",
		signature + "\x20\x00\x00\x00":                          "192.0.2.5:5",
		signature + "\x20\x11\x00\x0c" + ends:                   "192.0.2.5:5",

		"": codeProtocolViolation,
		"PROXY TCP4 198.51.100.7 192.0.2.5 256 5432\n":     codeProtocolViolation,
		"PROXY TCP4 198.51.100.777 192.0.2.5 256 5432\r\n": codeProtocolViolation,
		"PROXY TCP4 198.51.100.7 192.0.2.5 65536 5432\r\n": codeProtocolViolation,
		"PROXY UNKNOWN" + strings.Repeat(" ", 100):         codeProtocolViolation,
		signature + "\x31\x11\x00\x0c" + ends:              codeProtocolViolation,
		signature + "\x21\x12\x00\x0c" + ends:              codeProtocolViolation,
		signature + "\x21\x21\x00\x0c" + ends:              codeProtocolViolation,
		signature + "\x21\x11\xff\xff" + ends:              codeProtocolViolation,
	}
	for header := range known {
		f.Add(header)
	}
	f.Fuzz(func(t *testing.T, header string) {
		conn := fromBalancer{input: strings.NewReader(header + next)}
		client, err := readProxyHeader(conn)
		got := fmt.Sprint(err)
		if refusal, refused := errors.AsType[*wire.Error](err); refused {
			got = refusal.Code
		} else if err == nil {
			if got = client.String(); !addressOf(client).IsValid() {
				t.Errorf("%q gives the address %s, which the rules would take for a local one", header, got)
			}
		}
		if want, has := known[header]; has && (got != want || err == nil && conn.input.Len() != len(next)) {
			t.Errorf("%q gives %s, want %s; %d bytes are left", header, got, want, conn.input.Len())
		}
	})
}
