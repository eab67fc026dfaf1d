package login

import (
	"bytes"
	"encoding/binary"
	"io"
	"strings"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

// The second word of a start-up packet.
const (
	protocol30    = 3 << 16
	cancelRequest = 1234<<16 | 5678
	sslRequest    = 1234<<16 | 5679
	gssRequest    = 1234<<16 | 5680
)

const (
	startupHeaderSize = 8
	maxStartupSize    = 10_004 // PostgreSQL's own limit, with the length word
	maxNameSize       = 63     // PostgreSQL cuts longer names

	negotiateProtocolVersion = 'v'
)

// startup reads packets until one names a user or cancels a statement.
func (l *attempt) startup() error {
	var askedTLS, askedGSS bool
	for {
		var header [startupHeaderSize]byte
		if _, err := io.ReadFull(l.conn, header[:]); err != nil {
			return err
		}
		if header[0] == tlsHandshakeRecord && !askedTLS && !askedGSS {
			if err := l.directTLS(header[:]); err != nil {
				return err
			}
			askedTLS, askedGSS = true, true
			continue
		}
		if beginsProxyHeader(header[:]) {
			return errUnexpectedProxyHeader(l.conn.RemoteAddr())
		}
		size := binary.BigEndian.Uint32(header[:])
		if size < startupHeaderSize || size > maxStartupSize {
			refusal := fatal(codeProtocolViolation, "invalid length of startup packet")
			refusal.Detail = "The limit is 10000 bytes."
			return refusal
		}
		body := make([]byte, size-startupHeaderSize)
		_, err := io.ReadFull(l.conn, body)
		if err != nil {
			return err
		}
		switch code := binary.BigEndian.Uint32(header[4:]); {
		case code == cancelRequest:
			return l.readCancel(body)
		case code == sslRequest && !askedTLS:
			askedTLS, askedGSS = true, askedGSS || l.TLS != nil
			err = l.answerSSLRequest()
		case code == gssRequest && !askedGSS:
			askedGSS = true
			_, err = l.conn.Write([]byte{'N'})
		default:
			l.protocol = code
			return l.readParameters(body)
		}
		if err != nil {
			return err
		}
	}
}

func (l *attempt) readCancel(body []byte) error {
	if len(body) != 8 {
		return fatal(codeProtocolViolation, "invalid length of cancel request packet")
	}
	l.client.Cancel = &control.CancelKey{PID: binary.BigEndian.Uint32(body), Secret: binary.BigEndian.Uint32(body[4:])}
	return nil
}

func (l *attempt) readParameters(body []byte) error {
	if l.protocol>>16 != 3 {
		return fatal(codeNotSupported, "unsupported frontend protocol %d.%d: server supports 3.0 to 3.0", l.protocol>>16, l.protocol&0xffff)
	}
	var unknown []string
	c, replication := &l.client, "false"
	r := wire.Reader{Rest: body}
	for key := r.String(); len(key) > 0; key = r.String() {
		switch name, value := string(key), string(r.String()); {
		case name == "user":
			c.User = value[:min(len(value), maxNameSize)]
		case name == "database":
			c.Database = value[:min(len(value), maxNameSize)]
		case name == "options":
			l.options = value
		case name == "replication":
			replication = value
		case strings.HasPrefix(name, "_pq_."):
			unknown = append(unknown, name)
		default:
			c.Settings = append(c.Settings, Setting{lowerASCII(name), value})
		}
	}
	if r.Short || len(r.Rest) > 0 {
		return fatal(codeProtocolViolation, "invalid startup packet layout: expected terminator as last byte")
	}
	if l.protocol != protocol30 || len(unknown) > 0 {
		l.out = appendNegotiation(l.out, unknown)
	}
	if c.User == "" {
		return fatal(codeInvalidAuthorization, "no PostgreSQL user name specified in startup packet")
	}
	if c.Database == "" {
		c.Database = c.User
	}
	if control.PlainName(c.User) == "" || control.PlainName(c.Database) == "" {
		refusal := fatal(codeNotSupported, "a user or database name that is not valid UTF-8 is not supported")
		refusal.Hint = "Rename it, or connect to the database server directly."
		return refusal
	}
	if c.Replication = replication == "database"; !c.Replication && !isFalse(replication) {
		refusal := fatal(codeNotSupported, "physical replication connections are not supported here")
		refusal.Hint = "Connect to the database server directly."
		return refusal
	}
	return nil
}

func appendNegotiation(dst []byte, unknown []string) []byte {
	start := len(dst)
	dst = binary.BigEndian.AppendUint32(wire.Begin(dst, negotiateProtocolVersion), protocol30)
	dst = binary.BigEndian.AppendUint32(dst, uint32(len(unknown)))
	for _, name := range unknown {
		dst = wire.AppendString(dst, name)
	}
	return wire.End(dst, start)
}

// isFalse follows PostgreSQL, which takes any unambiguous prefix.
func isFalse(value string) bool {
	v := lowerASCII(value)
	return v != "" && (strings.HasPrefix("false", v) || strings.HasPrefix("no", v) || v == "of" || v == "off" || v == "0")
}

// lowerASCII folds as PostgreSQL folds setting names, and keeps other bytes.
func lowerASCII(s string) string {
	p := []byte(s)
	for i, b := range p {
		if 'A' <= b && b <= 'Z' {
			p[i] = b + 'a' - 'A'
		}
	}
	return string(p)
}

// parseOptions reads the server switches in the start-up parameter "options".
func parseOptions(options string) ([]Setting, error) {
	var settings []Setting
	for words := splitOptions(options); len(words) > 0; {
		word := words[0]
		words = words[1:]
		if word == "--" && len(words) == 0 {
			break
		}
		if word == "-e" {
			settings = append(settings, Setting{"datestyle", "euro"})
			continue
		}
		flag, argument := word[:min(2, len(word))], word[min(2, len(word)):]
		if argument == "" && flag != "--" && len(words) > 0 {
			argument, words = words[0], words[1:]
		}
		name, value, hasValue := strings.Cut(argument, "=")
		switch {
		case argument == "" || flag != "-c" && flag != "--" && flag != "-S":
			refusal := fatal(codeSyntax, "invalid command-line argument for server process: %s", word)
			refusal.Hint = "Write settings as -c name=value."
			return nil, refusal
		case flag == "-S":
			settings = append(settings, Setting{"work_mem", argument})
		case !hasValue && flag == "-c":
			return nil, fatal(codeSyntax, "-c %s requires a value", argument)
		case !hasValue:
			return nil, fatal(codeSyntax, "--%s requires a value", argument)
		default:
			settings = append(settings, Setting{lowerASCII(strings.ReplaceAll(name, "-", "_")), value})
		}
	}
	return settings, nil
}

// splitOptions splits at white space that no backslash escapes.
func splitOptions(options string) []string {
	var words []string
	var word []byte
	escaped := false
	for _, b := range []byte(options) {
		switch {
		case !escaped && b == '\\':
			escaped = true
		case escaped || bytes.IndexByte([]byte(" \t\n\v\f\r"), b) < 0:
			word, escaped = append(word, b), false
		case len(word) > 0:
			words, word = append(words, string(word)), nil
		}
	}
	if len(word) > 0 {
		words = append(words, string(word))
	}
	return words
}
