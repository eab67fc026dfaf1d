package login

import (
	"encoding/binary"
	"io"

	"holdfast/internal/shared/wire"
)

const (
	authRequest  = 'R'
	authResponse = 'p'
)

// The kinds of authentication request.
const (
	authOK           = 0
	authCleartext    = 3
	authMD5          = 5
	authSASL         = 10
	authSASLContinue = 11
	authSASLFinal    = 12
)

const (
	mechanismSCRAM     = "SCRAM-SHA-256"
	mechanismSCRAMPlus = "SCRAM-SHA-256-PLUS"
	bindingHeader      = "p=tls-server-end-point,,"
	nonceSize          = 18
	maxMessageSize     = 64 << 10
)

func appendAuth(dst []byte, kind uint32, data []byte) []byte {
	start := len(dst)
	dst = binary.BigEndian.AppendUint32(wire.Begin(dst, authRequest), kind)
	return wire.End(append(dst, data...), start)
}

// readMessage reads one whole message, and not a byte more.
func readMessage(r io.Reader) ([]byte, error) {
	header := make([]byte, wire.HeaderSize)
	if _, err := io.ReadFull(r, header); err != nil {
		return nil, err
	}
	size := wire.Size(header)
	if size < 0 || size > maxMessageSize {
		return nil, fatal(codeProtocolViolation, "invalid message length")
	}
	msg := make([]byte, size)
	_, err := io.ReadFull(r, msg[copy(msg, header):])
	return msg, err
}

func newNonce() string { return base64Text.EncodeToString(randomBytes(nonceSize)) }
