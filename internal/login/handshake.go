package login

import (
	"bytes"
	"crypto"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/crypto/chacha20poly1305"
)

// A client proves its certificate by signing the handshake. An agent can check that signature
// too, but crypto/tls keeps it to itself. So it is read again from the records of a handshake
// that crypto/tls has accepted.

const (
	recordHeaderSize  = 5
	messageHeaderSize = 4
	encryptedRecord   = 0x17

	clientHello       = 1
	certificateVerify = 15
	messageHash       = 254

	// maxRecording is far above any true handshake, and bounds one that is padded.
	maxRecording = 512 << 10
)

var errNoSignature = errors.New("the client's signature cannot be found in its TLS handshake")

// recording is both sides of a handshake, in order, and its keys.
type recording struct {
	turns  []turn
	size   int
	keyLog bytes.Buffer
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
	cipher            cipher.AEAD // nil before TLS 1.3, where all up to the signature is plain
	iv                []byte
	sequence          uint64
}

// signed finds what the client has signed.
func (r *recording) signed(state tls.ConnectionState) (*signed, error) {
	hash, sides := crypto.SHA256, map[bool]*side{true: {}, false: {}}
	if state.CipherSuite == tls.TLS_AES_256_GCM_SHA384 {
		hash = crypto.SHA384
	}
	for line := range strings.Lines(r.keyLog.String()) {
		var label string
		var random, secret []byte
		if _, err := fmt.Sscanf(line, "%s %x %x", &label, &random, &secret); err != nil {
			return nil, err
		}
		if who, ok := strings.CutSuffix(label, "_HANDSHAKE_TRAFFIC_SECRET"); ok {
			if err := sides[who == "CLIENT"].setKeys(state.CipherSuite, hash, secret); err != nil {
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
				return newSigned(state, hash, transcript, msg[messageHeaderSize:])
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

// setKeys follows RFC 8446, section 7.3.
func (s *side) setKeys(suite uint16, hash crypto.Hash, secret []byte) (err error) {
	expand := func(label string, size int) []byte {
		label = "tls13 " + label
		info := append(append([]byte{0, byte(size), byte(len(label))}, label...), 0)
		p, _ := hkdf.Expand(hash.New, secret, string(info), size) // only an impossible size fails
		return p
	}
	s.iv = expand("iv", chacha20poly1305.NonceSize)
	if suite == tls.TLS_CHACHA20_POLY1305_SHA256 {
		s.cipher, err = chacha20poly1305.New(expand("key", chacha20poly1305.KeySize))
		return err
	}
	block, err := aes.NewCipher(expand("key", map[crypto.Hash]int{crypto.SHA256: 16, crypto.SHA384: 32}[hash]))
	if err == nil {
		s.cipher, err = cipher.NewGCM(block)
	}
	return err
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
		if len(s.records) < recordHeaderSize {
			return nil
		}
		size := recordHeaderSize + int(binary.BigEndian.Uint16(s.records[3:]))
		if size > len(s.records) {
			return nil
		}
		s.take(s.records[:recordHeaderSize], s.records[recordHeaderSize:size])
		s.records = s.records[size:]
	}
}

// take passes over records that are no part of the handshake.
func (s *side) take(header, body []byte) {
	kind := header[0]
	if kind == encryptedRecord && s.cipher != nil {
		nonce := slices.Clone(s.iv)
		tail := nonce[len(nonce)-8:]
		binary.BigEndian.PutUint64(tail, binary.BigEndian.Uint64(tail)^s.sequence)
		s.sequence++
		plain, _ := s.cipher.Open(nil, nonce, body, header) // later records have other keys
		if plain = bytes.TrimRight(plain, "\x00"); len(plain) > 0 {
			kind, body = plain[len(plain)-1], plain[:len(plain)-1]
		}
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
