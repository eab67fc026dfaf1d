package login

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"slices"

	"github.com/pires/go-proxyproto"
)

// A load balancer names its client in a PROXY protocol header, ahead of all else. A listed address must
// send one: if it were optional, a client could supply its own through a balancer that sends none.

const (
	maxTextHeaderSize = 107 // in version 1, with the line's end
	binaryPrefixSize  = 16  // in version 2; it ends with the length of the rest
)

// addressOf returns the zero value for a peer that has no IP address.
func addressOf(peer net.Addr) netip.Addr {
	if tcp, ok := peer.(*net.TCPAddr); ok {
		return tcp.AddrPort().Addr().Unmap().WithZone("")
	}
	return netip.Addr{}
}

func isLocal(peer net.Addr) bool { return peer.Network() == "unix" }

func (p *policy) isBalancer(peer net.Addr) bool {
	return slices.ContainsFunc(p.Balancers, func(network netip.Prefix) bool { return network.Contains(addressOf(peer)) })
}

// beginsProxyHeader takes a connection's first startupHeaderSize bytes.
func beginsProxyHeader(start []byte) bool {
	return bytes.HasPrefix(start, proxyproto.SIGV1) || bytes.HasPrefix(proxyproto.SIGV2, start)
}

func errUnexpectedProxyHeader(peer net.Addr) error {
	refusal := fatal(codeProtocolViolation, `unexpected PROXY protocol header from host "%s"`, addressOf(peer))
	refusal.Detail = "One is accepted only at the start of a connection from proxy.proxy_protocol_networks."
	return refusal
}

// readProxyHeader returns the client's address, or the balancer's for a connection of its own. It reads nothing past the header.
func readProxyHeader(conn net.Conn) (net.Addr, error) {
	var raw []byte
	var err error
	read := func(n int) bool {
		raw = append(raw, make([]byte, n)...)
		_, err = io.ReadFull(conn, raw[len(raw)-n:])
		return err == nil
	}
	switch {
	case !read(startupHeaderSize):
	case !beginsProxyHeader(raw):
		refusal := fatal(codeProtocolViolation, `no PROXY protocol header from host "%s"`, addressOf(conn.RemoteAddr()))
		refusal.Detail = "Connections from proxy.proxy_protocol_networks must begin with one."
		return nil, refusal
	case bytes.HasPrefix(raw, proxyproto.SIGV1):
		for err == nil && len(raw) < maxTextHeaderSize && !slices.Contains(raw, '\n') {
			read(1)
		}
	case read(binaryPrefixSize - len(raw)):
		if rest := binary.BigEndian.Uint16(raw[len(raw)-2:]); rest <= proxyproto.MaxV2HeaderSize {
			read(int(rest))
		}
	}
	if err != nil {
		return nil, err
	}
	refusal := fatal(codeProtocolViolation, "invalid PROXY protocol header")
	header, err := proxyproto.Read(bufio.NewReaderSize(bytes.NewReader(raw), len(raw)))
	if err != nil {
		refusal.Message += ": " + err.Error()
		return nil, refusal
	}
	if header.Command.IsLocal() {
		return conn.RemoteAddr(), nil
	}
	if client, _, ok := header.TCPAddrs(); ok {
		return client, nil
	}
	refusal.Message += ": the client is not on TCP"
	return nil, refusal
}
