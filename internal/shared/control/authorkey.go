package control

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"strings"
)

// AuthorKey signs the Author in a token, since any role can log what looks like a marker. All proxies of a cluster have the same.
type AuthorKey [16]byte

// AuthorKey returns the key of the credential's cluster.
func (c *Credential) AuthorKey() AuthorKey { return AuthorKey(derive(c.seed, "authors")) }

// The last digits of an epoch, those of a position and a signature take the place of these digits of a token's secret. That leaves 48 bits of it.
const epochDigit, positionStart, signatureStart, signatureEnd = 9, 10, 16, SecretDigits - 1

const (
	digitBits    = 5
	positionUnit = 8 // as records are aligned
	// positionReach is how far a marker may be from its token's position: 8 GiB.
	positionReach = positionUnit << (digitBits * (signatureStart - positionStart))
)

// Sign changes a token that ends with its Author, and dates it: its marker is to be logged in that epoch, and nowhere before that position.
// So whoever meets a copy knows how far back the original can be. The signature covers the digits that name the commit, so one token gives away no second.
func (k AuthorKey) Sign(token []byte, from Position) {
	units := uint64(from.LSN / positionUnit)
	token[epochDigit] = tokenAlphabet[from.Epoch%(1<<digitBits)]
	for i, rest := signatureStart-1, units; i >= positionStart; i, rest = i-1, rest>>digitBits {
		token[i] = tokenAlphabet[rest%(1<<digitBits)]
	}
	// The position's higher bits are signed too, in the room of its digits, which keeps all within one block of the hash.
	var name CommitName
	binary.BigEndian.PutUint64(name[signatureStart-8:], units)
	copy(name[:positionStart], token)
	k.sign(token, name[:])
}

func (k AuthorKey) sign(token, name []byte) {
	var text [112]byte
	var digits [16]byte
	sum := sha256.Sum256(append(append(append(text[:0], k[:]...), name...), token[SecretDigits:]...))
	TokenDigits.Encode(digits[:], sum[:10])
	copy(token[signatureStart:signatureEnd], digits[:])
}

// CommitName is what tells a token's commit from others.
type CommitName [signatureStart]byte

// NameOf returns false for a token that names only a client, and so has A for each of those digits.
func NameOf(token string) (name CommitName, ok bool) {
	copy(name[:], token)
	return name, bytes.Count(name[:], []byte{'A'}) < len(name)
}

// Seal vouches that a proxy has copied those notifications in that database.
func (k AuthorKey) Seal(database string, notifications []byte) []byte {
	const size = 16
	mac := hmac.New(sha256.New, k[:])
	mac.Write(append([]byte(database), 0))
	mac.Write(notifications)
	return mac.Sum(nil)[:size]
}

// Date is what a signature says of when a token was made. It is zero for a proxy of commit ea48181, and for a token that names only a client.
type Date struct {
	From  LSN
	epoch byte
}

// InEpoch reports whether the token is of that epoch, as far as its last digit tells.
func (d Date) InEpoch(epoch uint64) bool { return d.epoch == tokenAlphabet[epoch%(1<<digitBits)] }

// Signed reports whether Sign has made the token, for a position that is within reach of a record which ends there.
func (k AuthorKey) Signed(token string, end LSN) (Date, bool) {
	if len(token) <= SecretDigits {
		return Date{}, false
	}
	var from LSN
	if _, namesCommit := NameOf(token); namesCommit {
		for _, digit := range []byte(token[positionStart:signatureStart]) {
			from = from<<digitBits + LSN(strings.IndexByte(tokenAlphabet, digit))
		}
		from = end - (end-from*positionUnit)%positionReach
	}
	signed := []byte(token)
	if k.Sign(signed, Position{Epoch: uint64(strings.IndexByte(tokenAlphabet, token[epochDigit])), LSN: from}); string(signed) == token {
		return Date{from, token[epochDigit]}, true
	}
	signed = []byte(token)
	k.sign(signed, nil) // as a proxy of commit ea48181 does
	return Date{}, string(signed) == token
}
