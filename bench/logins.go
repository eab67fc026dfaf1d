package main

import (
	"context"
	"crypto/hmac"
	"crypto/pbkdf2"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
)

// Arguments of openssl for the poolers' key.
var (
	ecdsaKey = []string{"-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256"}
	rsaKey   = []string{"-newkey", "rsa:2048"}
)

// certify makes the certificate of the poolers that start after it.
func (b *bench) certify(ctx context.Context, key []string) error {
	return command(ctx, slices.Concat([]string{
		"openssl", "req", "-x509", "-nodes", "-subj", "/CN=localhost", "-out", b.path("cert.pem"), "-keyout", b.path("key.pem"),
	}, key)...)
}

func overTLS(w workload) workload {
	w.tls = classic
	return w
}

// around has each run of c's sides, with the start of its pooler, come between begin and end.
func around(c comparison, begin, end func(context.Context) error) comparison {
	for i, s := range c.sides {
		c.sides[i].measure = func(ctx context.Context) ([]float64, error) {
			if err := begin(ctx); err != nil {
				return nil, err
			}
			row, err := s.measure(ctx)
			return row, errors.Join(err, end(ctx))
		}
	}
	return c
}

func (b *bench) rsaLogins() comparison {
	return around(b.throughput("logins/tls-rsa", "the same with X25519 and an RSA 2048 key", logins(64, classic)),
		func(ctx context.Context) error { return b.certify(ctx, rsaKey) },
		func(ctx context.Context) error { return b.certify(ctx, ecdsaKey) })
}

// loginStorm stands for clients on many machines. With the usual 4,096 iterations,
// which cost neither pooler anything, the clients of one machine cannot fill a pooler's core.
func (b *bench) loginStorm() comparison {
	use := func(iterations int) func(context.Context) error {
		return func(ctx context.Context) error {
			password, _ := b.primary.User.Password()
			verifier, err := scramVerifier(password, iterations)
			if err != nil {
				return err
			}
			if b.verifier = ""; iterations == 1 {
				b.verifier = verifier
			}
			return execute(ctx, b.primary, fmt.Sprintf("alter role %s password '%s'", pgx.Identifier{b.primary.User.Username()}.Sanitize(), verifier))
		}
	}
	return around(b.throughput("logins/storm", "256 clients whose password takes them no time to hash", logins(256, nil)), use(1), use(4096))
}

func scramVerifier(password string, iterations int) (string, error) {
	salt := []byte("holdfast's bench")
	salted, err := pbkdf2.Key(sha256.New, password, salt, iterations, sha256.Size)
	key := func(name string) []byte {
		mac := hmac.New(sha256.New, salted)
		mac.Write([]byte(name))
		return mac.Sum(nil)
	}
	stored, text := sha256.Sum256(key("Client Key")), base64.StdEncoding.EncodeToString
	return fmt.Sprintf("SCRAM-SHA-256$%d:%s$%s:%s", iterations, text(salt), text(stored[:]), text(key("Server Key"))), err
}
