package control

import (
	"crypto/hmac"
	"crypto/sha256"
)

// AuthorKey signs the Author in a token, since any role can log what looks like a marker. All proxies of a cluster have the same.
type AuthorKey [16]byte

// AuthorKey returns the key of the credential's cluster.
func (c *Credential) AuthorKey() AuthorKey { return AuthorKey(derive(c.seed, "authors")) }

// A signature takes the place of these digits of a token's secret, so an agent of commit e453cbd reads the token as any other.
// That leaves 83 bits to name the commit.
const signatureStart, signatureEnd = 16, SecretDigits - 1

// Sign changes a token that ends with its Author.
func (k AuthorKey) Sign(token []byte) {
	var text [96]byte
	var digits [16]byte
	sum := sha256.Sum256(append(append(text[:0], k[:]...), token[SecretDigits:]...))
	TokenDigits.Encode(digits[:], sum[:10])
	copy(token[signatureStart:signatureEnd], digits[:])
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
	signed := []byte(token)
	k.Sign(signed)
	return string(signed) == token
}
