package login

import (
	"crypto"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"slices"

	"holdfast/internal/shared/tlsrecord"
)

// A client proves its certificate by signing the handshake. An agent can check that signature
// too, but crypto/tls keeps it to itself. So it is read again from the records of a handshake
// that crypto/tls has accepted.

const (
	messageHeaderSize = 4
	encryptedRecord   = 0x17

	clientHello       = 1
	certificateVerify = 15
	messageHash       = 254

	// maxRecording is far above any true handshake, and bounds one that is padded.
	maxRecording = 512 << 10
)

var errNoSignature = errors.New("the client's signature cannot be found in its TLS handshake")

// recording is both sides of a handshake, in order.
type recording struct {
	turns []turn
	size  int
}

type turn struct {
	fromClient bool
	data       []byte
}

func (r *recording) add(fromClient bool, p []byte) {
	if r == nil || r.size > maxRecording {
		return
	}
	r.size += len(p)
	if n := len(r.turns); n == 0 || r.turns[n-1].fromClient != fromClient {
		r.turns = append(r.turns, turn{fromClient: fromClient})
	}
	last := &r.turns[len(r.turns)-1]
	last.data = append(last.data, p...)
}

// side turns one peer's records into handshake messages.
type side struct {
	records, messages []byte
	cipher            *tlsrecord.Cipher // nil before TLS 1.3, where all up to the signature is plain
}

// signed finds what the client has signed.
func (r *recording) signed(h *tlsrecord.Handshake) (*signed, error) {
	hash, sides := crypto.SHA256, map[bool]*side{true: {}, false: {}}
	if h.CipherSuite == tls.TLS_AES_256_GCM_SHA384 {
		hash = crypto.SHA384
	}
	for fromClient, who := range map[bool]string{true: "CLIENT", false: "SERVER"} {
		if secret, ok := h.Secrets[who+"_HANDSHAKE_TRAFFIC_SECRET"]; ok {
			sides[fromClient].cipher = new(tlsrecord.Cipher)
			if err := sides[fromClient].cipher.Init(tlsrecord.TrafficKeys(h.CipherSuite, secret.Value)); err != nil {
				return nil, err
			}
		}
	}
	var transcript, firstHello []byte
	for _, t := range r.turns {
		s := sides[t.fromClient]
		s.records = append(s.records, t.data...)
		for msg := s.next(); msg != nil; msg = s.next() {
			switch {
			case t.fromClient && msg[0] == certificateVerify:
				return newSigned(h.ConnectionState, hash, transcript, msg[messageHeaderSize:])
			case msg[0] == clientHello && firstHello == nil:
				firstHello = msg
			case msg[0] == clientHello: // it was asked for again, and the first then counts as its hash
				transcript = slices.Concat([]byte{messageHash, 0, 0, byte(hash.Size())}, digest(hash, firstHello), transcript[len(firstHello):])
			}
			transcript = append(transcript, msg...)
		}
	}
	return nil, errNoSignature
}

// next returns a whole message, or nil if the records so far hold none.
func (s *side) next() []byte {
	for {
		if len(s.messages) >= messageHeaderSize {
			if size := messageHeaderSize + int(binary.BigEndian.Uint32(s.messages)&0xffffff); size <= len(s.messages) {
				msg := s.messages[:size]
				s.messages = s.messages[size:]
				return msg
			}
		}
		size := tlsrecord.Size(s.records)
		if size == 0 || size > len(s.records) {
			return nil
		}
		s.take(s.records[:size])
		s.records = s.records[size:]
	}
}

// take passes over records that are no part of the handshake.
func (s *side) take(record []byte) {
	kind, body := record[0], record[tlsrecord.HeaderSize:]
	if kind == encryptedRecord && s.cipher != nil {
		body, kind, _ = s.cipher.Open(nil, record) // later records have other keys
	}
	if kind == tlsHandshakeRecord {
		s.messages = append(s.messages, body...)
	}
}

func digest(hash crypto.Hash, p []byte) []byte {
	h := hash.New()
	h.Write(p)
	return h.Sum(nil)
}
