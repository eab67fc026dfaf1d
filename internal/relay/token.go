package relay

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/base32"
	"encoding/binary"
)

// tokens names a relay's commits in the log. Any role can learn its own commits' tokens, and write
// what looks like a marker. So they are enciphered numbers: no two are alike, and none gives away another.
type tokens struct {
	cipher cipher.Block
	block  [aes.BlockSize]byte
}

var tokenDigits = base32.StdEncoding.WithPadding(base32.NoPadding)

func newTokens() tokens {
	var key [16]byte
	rand.Read(key[:])
	block, _ := aes.NewCipher(key[:]) // it refuses only a key of another size
	return tokens{cipher: block}
}

func (r *Relay) appendToken(dst []byte, number uint64) []byte {
	block := r.tokens.block[:]
	clear(block)
	binary.BigEndian.PutUint64(block, number)
	r.tokens.cipher.Encrypt(block, block)
	return tokenDigits.AppendEncode(dst, block)
}
