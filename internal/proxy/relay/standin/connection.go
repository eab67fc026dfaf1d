package standin

import (
	"crypto/tls"
	"crypto/x509/pkix"
	"strings"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// Encryption describes a connection in a few bytes, which a checkpoint keeps. It is empty if nothing is known.
type Encryption string

// Plain is that of a connection without TLS. Any other has the columns of pg_stat_ssl, with a NUL between them.
const Plain Encryption = "-"

// EncryptionOf takes the result of a handshake, or nil.
func EncryptionOf(c *tls.ConnectionState) Encryption {
	if c == nil {
		return Plain
	}
	columns := []string{strings.Replace(tls.VersionName(c.Version), " ", "v", 1), tls.CipherSuiteName(c.CipherSuite), "", "", ""}
	if len(c.PeerCertificates) > 0 {
		cert := c.PeerCertificates[0]
		columns[2], columns[3], columns[4] = slashed(cert.Subject), cert.SerialNumber.String(), slashed(cert.Issuer)
	}
	return Encryption(strings.Join(columns, "\x00"))
}

// EncryptionBy is for a connection whose handshake is forgotten.
func EncryptionBy(secure, known bool) Encryption {
	switch {
	case !known:
		return ""
	case secure:
		return undescribed
	}
	return Plain
}

// undescribed is that of a connection with TLS, of which no more is known.
const undescribed Encryption = "+"

// slashed spells a name as the server does, and cuts it likewise.
func slashed(name pkix.Name) string {
	const longest = 63
	var text []byte
	for _, part := range name.Names {
		text = append(append(text, '/'), pkix.RDNSequence{{part}}.String()...)
	}
	return printable(text[:min(len(text), longest)], false)
}

func (e Encryption) row(ascii bool) control.TLS {
	switch e {
	case "":
		return control.TLS{}
	case Plain:
		return control.TLS{Used: new(false)}
	case undescribed:
		return control.TLS{Used: new(true)}
	}
	var c [5]string
	copy(c[:], strings.Split(string(e), "\x00"))
	row := control.TLS{Used: new(true), Version: c[0], Cipher: c[1], Bits: 256, Subject: printable([]byte(c[2]), ascii), Serial: c[3], Issuer: printable([]byte(c[4]), ascii)}
	if strings.Contains(row.Cipher, "_128_") {
		row.Bits = 128
	}
	return row
}

// Connection is how a backend was opened. The zero value is for one that an agent has opened.
type Connection struct {
	ByPassword       bool // the server has checked the client's own
	Plain, Encrypted bool
}

var (
	errLogin = failure.Explained(failure.New(failure.CodeUnsupported, "system_user cannot tell how this session has logged in"),
		"The statement did not run. It would describe the proxy's login to the server, which was not by the session's own password.", "Use session_user.")
	errEncryption = failure.Explained(failure.New(failure.CodeUnsupported, "a function, view or policy cannot tell how this session is encrypted"),
		"The statement did not run. There, pg_stat_ssl and sslinfo would describe the proxy's connection to the server.",
		"Read pg_stat_ssl in the statement itself, or demand TLS with hostssl in proxy.hba_file.")
)

// Refusal returns the error for statements that read those things, unless the backend's connection is like the client's in them.
func (b Connection) Refusal(read effects.Connection, client Encryption) *wire.Error {
	plain, encrypted := b.Plain && client == Plain, b.Encrypted && client != Plain && client != ""
	switch {
	case read&effects.HowLoggedIn != 0 && !b.ByPassword:
		return errLogin
	case read&effects.HowEncrypted != 0 && !plain, read&effects.WhetherEncrypted != 0 && !plain && !encrypted:
		return errEncryption
	}
	return nil
}
