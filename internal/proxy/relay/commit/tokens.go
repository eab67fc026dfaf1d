package commit

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"net/netip"
	"slices"

	"holdfast/internal/shared/control"
)

// Tokens names a relay's commits in the log. Any role can write what looks like a marker, and some can read
// their own there. So they are enciphered numbers, of which none gives away another.
type Tokens struct {
	cipher cipher.Block
	block  [aes.BlockSize]byte
	serial uint64
}

// NewTokens draws a key.
func NewTokens() Tokens {
	var key [16]byte
	rand.Read(key[:])
	block, _ := aes.NewCipher(key[:]) // it refuses only a key of another size
	return Tokens{cipher: block}
}

// Serial returns a number that it has not returned before. It also serves whatever else the relay must tell apart.
func (t *Tokens) Serial() uint64 {
	t.serial++
	return t.serial
}

// Number is for a new commit. Its last two bits are the assurance.
func (t *Tokens) Number(assurance control.Assurance) uint64 { return t.Serial()<<2 | uint64(assurance) }

// AppendSecret gives the start of that number's token.
func (t *Tokens) AppendSecret(dst []byte, number uint64) []byte {
	block := t.block[:]
	clear(block)
	binary.BigEndian.PutUint64(block, number)
	t.cipher.Encrypt(block, block)
	dst = control.TokenDigits.AppendEncode(dst, block)
	(control.Assurance(number) & control.FullAssurance).AddTo(dst)
	return dst
}

// Author is the client with whom a token ends, for whoever must account for a lost proxy.
type Author struct {
	Proxy   uint32
	Key     control.AuthorKey
	PID     uint32
	Address string
}

// Sign completes the token whose secret ends dst. Its marker is nowhere before from.
func (a Author) Sign(dst []byte, from control.Position) []byte {
	var address netip.AddrPort
	if a.Address != "" {
		address, _ = netip.ParseAddrPort(a.Address) // zero unless it is one of TCP
	}
	start := len(dst) - control.SecretDigits
	dst = control.Author{Proxy: a.Proxy, PID: a.PID, Address: address}.Append(dst)
	a.Key.Sign(dst[start:], from)
	return dst
}

// Blank returns a token that names the client, and no commit.
func (a Author) Blank() []byte {
	return a.Sign(slices.Repeat([]byte{'A'}, control.SecretDigits), control.Position{})
}
