package relay

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"net/netip"

	"holdfast/internal/shared/control"
)

// tokens names a relay's commits in the log. Any role can learn its own commits' tokens, and write
// what looks like a marker. So they are enciphered numbers: no two are alike, and none gives away another.
type tokens struct {
	cipher cipher.Block
	block  [aes.BlockSize]byte
}

func newTokens() tokens {
	var key [16]byte
	rand.Read(key[:])
	block, _ := aes.NewCipher(key[:]) // it refuses only a key of another size
	return tokens{cipher: block}
}

// tokenNumber is for the session's commit. Its last two bits are a control.Assurance.
func (s *Session) tokenNumber() uint64 {
	return s.r.serial<<2 | uint64(s.w.holdings.Assurance())
}

// appendToken gives the token of the session's commit. It ends with the client, for whoever must account for a lost proxy.
func (s *Session) appendToken(dst []byte) []byte {
	return s.appendAuthor(s.r.appendSecret(dst, s.w.commit.Token))
}

// appendAuthor completes the token whose secret ends dst.
func (s *Session) appendAuthor(dst []byte) []byte {
	var address netip.AddrPort
	if s.address != "" {
		address, _ = netip.ParseAddrPort(s.address) // zero unless it is one of TCP
	}
	start := len(dst) - control.SecretDigits
	dst = control.Author{Proxy: s.r.cfg.Proxy, PID: s.key.PID, Address: address}.Append(dst)
	s.r.cfg.AuthorKey.Sign(dst[start:])
	return dst
}

func (r *Relay) appendSecret(dst []byte, number uint64) []byte {
	block := r.tokens.block[:]
	clear(block)
	binary.BigEndian.PutUint64(block, number)
	r.tokens.cipher.Encrypt(block, block)
	dst = control.TokenDigits.AppendEncode(dst, block)
	(control.Assurance(number) & control.FullAssurance).AddTo(dst)
	return dst
}
