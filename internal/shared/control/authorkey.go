package control

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
)

// AuthorKey signs the Author in a token, since any role can log what looks like a marker. All proxies of a cluster have the same.
type AuthorKey [16]byte

// AuthorKey returns the key of the credential's cluster.
func (c *Credential) AuthorKey() AuthorKey { return AuthorKey(derive(c.seed, "authors")) }

// A signature takes the place of these digits of a token's secret. That leaves 83 bits to name the commit.
const signatureStart, signatureEnd = 16, SecretDigits - 1

// Sign changes a token that ends with its Author. It covers the digits that name the commit, so one token gives away no second.
func (k AuthorKey) Sign(token []byte) { k.sign(token, token[:signatureStart]) }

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

// Signed reports whether Sign has made the token.
func (k AuthorKey) Signed(token string) bool {
	if len(token) <= SecretDigits {
		return false
	}
	signed, older := []byte(token), []byte(token)
	k.Sign(signed)
	k.sign(older, nil) // as a proxy of commit ea48181 does
	return string(signed) == token || string(older) == token
}
