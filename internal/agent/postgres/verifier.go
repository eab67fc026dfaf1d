package postgres

import (
	"crypto/hmac"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"strings"
)

// quickVerifier is a SCRAM verifier of one round, where PostgreSQL would make one of 4096. Each follower logs
// in while a failover waits, and the client does those rounds. They only slow the guessing of a password. The agent's
// is a key derived from the cluster's secret, and the certificate tests a guess at that with no rounds either.
func quickVerifier(password string) (string, error) { return verifierOf(password, []byte(rand.Text())) }

const verifierPrefix = "SCRAM-SHA-256$1:"

// verifies reports whether that is a quickVerifier of the password.
func verifies(verifier, password string) bool {
	text, _, _ := strings.Cut(strings.TrimPrefix(verifier, verifierPrefix), "$")
	salt, _ := base64.StdEncoding.DecodeString(text) // the result then differs
	own, err := verifierOf(password, salt)
	return err == nil && own == verifier
}

func verifierOf(password string, salt []byte) (string, error) {
	salted, err := pbkdf2.Key(sha256.New, password, salt, 1, sha256.Size)
	key := func(purpose string) []byte {
		mac := hmac.New(sha256.New, salted)
		mac.Write([]byte(purpose))
		return mac.Sum(nil)
	}
	stored, text := sha256.Sum256(key("Client Key")), base64.StdEncoding.EncodeToString
	return fmt.Sprintf("%s%s$%s:%s", verifierPrefix, text(salt), text(stored[:]), text(key("Server Key"))), err
}
