package login

import (
	"crypto/hmac"
	"crypto/md5"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/xdg-go/stringprep"
)

const (
	scramIterations = 4096
	scramSaltSize   = 16
	md5Prefix       = "md5"
)

var base64Text = base64.StdEncoding

type key = [sha256.Size]byte

// Credentials let Dial log in as a user. They are comparable, and print as a
// placeholder. The zero value relies on the certificate in Target.TLS.
type Credentials struct {
	clientKey, serverKey key    // of SCRAM
	md5                  string // the stored hash
	password             string
	signed               string // for DialDoor; see type signed
}

// Password returns the Credentials of someone who knows the password itself.
func Password(password string) Credentials { return Credentials{password: password} }

// Format keeps the secrets out of logs.
func (Credentials) Format(f fmt.State, _ rune) { fmt.Fprint(f, "(credentials)") }

// verifier is a SCRAM-SHA-256 secret as PostgreSQL stores it.
type verifier struct {
	iterations           int
	salt                 []byte
	storedKey, serverKey key
}

// NewVerifier returns the SCRAM-SHA-256 verifier that PostgreSQL would store for password.
func NewVerifier(password string) string {
	salt := randomBytes(scramSaltSize)
	c := deriveKeys(password, salt, scramIterations)
	v := verifier{scramIterations, salt, sha256.Sum256(c.clientKey[:]), c.serverKey}
	return v.text()
}

func (v *verifier) text() string {
	return fmt.Sprintf("%s$%d:%s$%s:%s", mechanismSCRAM, v.iterations,
		base64Text.EncodeToString(v.salt), base64Text.EncodeToString(v.storedKey[:]), base64Text.EncodeToString(v.serverKey[:]))
}

func parseVerifier(text string) (v verifier, ok bool) {
	fields := strings.Split(strings.ReplaceAll(text, "$", ":"), ":")
	if len(fields) != 5 || fields[0] != mechanismSCRAM {
		return v, false
	}
	iterations, countErr := strconv.Atoi(fields[1])
	salt, saltErr := base64Text.DecodeString(fields[2])
	stored, storedOK := decodeKey(fields[3])
	server, serverOK := decodeKey(fields[4])
	return verifier{iterations, salt, stored, server}, countErr == nil && iterations > 0 && saltErr == nil && storedOK && serverOK
}

func decodeKey(text string) (key, bool) {
	p, err := base64Text.DecodeString(text)
	if err != nil || len(p) != sha256.Size {
		return key{}, false
	}
	return key(p), true
}

func (v *verifier) accepts(clientKey key) bool {
	stored := sha256.Sum256(clientKey[:])
	return hmac.Equal(stored[:], v.storedKey[:])
}

// deriveKeys uses the password's own bytes where SASLprep refuses it, as PostgreSQL does.
func deriveKeys(password string, salt []byte, iterations int) Credentials {
	if prepared, err := stringprep.SASLprep.Prepare(password); err == nil && prepared != "" && utf8.ValidString(password) {
		password = prepared
	}
	// Fails only for a short salt in FIPS mode, and then gives keys that match nothing.
	salted, _ := pbkdf2.Key(sha256.New, password, salt, iterations, sha256.Size)
	return Credentials{clientKey: sign(salted, "Client Key"), serverKey: sign(salted, "Server Key")}
}

func sign(secret []byte, message string) key {
	mac := hmac.New(sha256.New, secret)
	mac.Write([]byte(message))
	return key(mac.Sum(nil))
}

// mask turns a ClientKey into the proof for one exchange, and a proof back into the key.
func mask(k, storedKey key, transcript string) key {
	signature := sign(storedKey[:], transcript)
	subtle.XORBytes(k[:], k[:], signature[:])
	return k
}

func isMD5(stored string) bool {
	return len(stored) == len(md5Prefix)+2*md5.Size && strings.HasPrefix(stored, md5Prefix)
}

func md5Hash(text, salt string) string {
	sum := md5.Sum([]byte(text + salt))
	return md5Prefix + hex.EncodeToString(sum[:])
}

// md5Answer is the reply to a challenge, from the stored hash.
func md5Answer(stored string, salt []byte) string {
	return md5Hash(strings.TrimPrefix(stored, md5Prefix), string(salt))
}

func randomBytes(n int) []byte {
	p := make([]byte, n)
	_, _ = rand.Read(p) // never fails
	return p
}
