package tlsrecord_test

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"holdfast/internal/shared/tlsrecord"
	"holdfast/internal/tools/testkit"
)

var suites = tlsrecord.Suites()

// echoServer makes its Layer anew from its State before each reply, as after a worker's death.
type echoServer struct {
	addr      *net.TCPAddr
	authority *testkit.Certificate
	ended     chan echoed
}

type echoed struct {
	suite                 uint16
	taken                 bool
	updatesIn, updatesOut int
	err                   error
}

// startEcho starts one that changes its key after every so many records, unless that is zero.
func startEcho(t *testing.T, every uint64) *echoServer {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.Must(t, err)
	t.Cleanup(func() { l.Close() })
	s := &echoServer{l.Addr().(*net.TCPAddr), testkit.NewAuthority(t), make(chan echoed, 64)}
	withRSA := httptest.NewTLSServer(nil)
	withRSA.Close()
	config := &tls.Config{Certificates: append([]tls.Certificate{s.authority.Issue(t, "server").Certificate}, withRSA.TLS.Certificates...)}
	go func() {
		for transport, err := l.Accept(); err == nil; transport, err = l.Accept() {
			go func() { s.ended <- echo(transport, config, every) }()
		}
	}()
	return s
}

func echo(transport net.Conn, config *tls.Config, every uint64) (e echoed) {
	defer transport.Close()
	conn, h, err := tlsrecord.Accept(transport, config)
	if err != nil {
		return echoed{err: err}
	}
	defer conn.Close()
	own, taken := conn.(*tlsrecord.Conn)
	if e.suite, e.taken = h.CipherSuite, taken; !taken {
		_, e.err = io.Copy(conn, conn)
		return e
	}
	for p, last := make([]byte, 3*tlsrecord.MaxText), own.State(); ; {
		n, err := conn.Read(p)
		if err != nil {
			if !errors.Is(err, io.EOF) {
				e.err = err
			}
			return e
		}
		state := own.State()
		if every > 0 && state.Out.Number >= every {
			state.Out.UpdateOwed = suites[e.suite]
		}
		if e.err = own.Restore(state); e.err != nil {
			return e
		}
		if _, e.err = conn.Write(p[:n]); e.err != nil {
			return e
		}
		now := own.State()
		if now.In.Secret != last.In.Secret {
			e.updatesIn++
		}
		if now.Out.Secret != last.Out.Secret {
			e.updatesOut++
		}
		last = now
	}
}

func random(n int) []byte {
	p := make([]byte, n)
	rand.Read(p)
	return p
}

// corked holds output back until the next read, so that data shares a packet with the client's Finished.
type corked struct {
	net.Conn
	held []byte
}

func (c *corked) Write(p []byte) (int, error) {
	c.held = append(c.held, p...)
	return len(p), nil
}

func (c *corked) Read(p []byte) (int, error) {
	if _, err := c.Conn.Write(c.held); err != nil {
		return 0, err
	}
	c.held = nil
	return c.Conn.Read(p)
}

func TestGoClients(t *testing.T) {
	s := startEcho(t, 3)
	offers := []uint16{tls.TLS_AES_128_GCM_SHA256, tls.TLS_ECDHE_ECDSA_WITH_AES_128_CBC_SHA} // Go chooses for itself in TLS 1.3
	for id, tls13 := range suites {
		if !tls13 {
			offers = append(offers, id)
		}
	}
	for _, id := range offers {
		t.Run(tls.CipherSuiteName(id), func(t *testing.T) {
			config := &tls.Config{InsecureSkipVerify: true, CipherSuites: []uint16{id}, MaxVersion: tls.VersionTLS12, ClientSessionCache: tls.NewLRUClientSessionCache(1)}
			tls13 := id == tls.TLS_AES_128_GCM_SHA256
			if tls13 {
				config.MaxVersion = 0
			}
			transport, err := net.DialTCP("tcp", nil, s.addr)
			testkit.Must(t, err)
			defer transport.Close()
			_ = transport.SetDeadline(time.Now().Add(testkit.Patience))
			c := tls.Client(&corked{Conn: transport}, config)
			for _, size := range []int{1, 2, 1000, tlsrecord.MaxText - 1, tlsrecord.MaxText, tlsrecord.MaxText + 1, 3 * tlsrecord.MaxText} {
				sent, got := random(size), make([]byte, size)
				_, errWrite := c.Write(sent)
				_, errRead := io.ReadFull(c, got)
				if err := errors.Join(errWrite, errRead); err != nil || !bytes.Equal(got, sent) {
					t.Fatalf("%d bytes came back changed: %v", size, err)
				}
			}
			testkit.Must(t, c.CloseWrite())
			_ = transport.SetDeadline(time.Now().Add(testkit.Patience))
			if rest, err := io.ReadAll(c); err != nil || len(rest) > 0 {
				t.Errorf("the close brought %q and %v", rest, err)
			}
			if e := testkit.Receive(t, s.ended); e.err != nil || e.taken != (id != tls.TLS_ECDHE_ECDSA_WITH_AES_128_CBC_SHA) || tls13 != (e.updatesOut > 0) {
				t.Errorf("the server saw %+v", e)
			}
		})
	}
}

func TestOpenSSL(t *testing.T) {
	s := startEcho(t, 0)
	for _, options := range []string{
		"-ciphersuites TLS_AES_128_GCM_SHA256", "-ciphersuites TLS_AES_256_GCM_SHA384", "-ciphersuites TLS_CHACHA20_POLY1305_SHA256",
		"-tls1_3 -record_padding 512", "-tls1_3 -groups X448:P-256", // the last has its hello asked for again
		"-tls1_2 -cipher ECDHE-ECDSA-AES128-GCM-SHA256", "-tls1_2 -cipher ECDHE-RSA-AES256-GCM-SHA384", "-tls1_2 -cipher ECDHE-ECDSA-CHACHA20-POLY1305",
	} {
		t.Run(options, func(t *testing.T) {
			cmd := testkit.Command(t, "openssl", append([]string{"s_client", "-brief", "-connect", s.addr.String()}, strings.Fields(options)...)...)
			in, errIn := cmd.StdinPipe()
			out, errOut := cmd.StdoutPipe()
			cmd.Stderr = cmd.Stdout
			testkit.Must(t, errors.Join(errIn, errOut, cmd.Start()))
			lines, seen := bufio.NewScanner(out), ""
			say := func(line, answer string) {
				fmt.Fprintln(in, line)
				for lines.Scan() && lines.Text() != answer {
					seen += lines.Text() + "\n"
				}
				if lines.Text() != answer {
					t.Fatalf("%q was not answered by %q:\n%s", line, answer, seen)
				}
			}
			say("hello", "hello")
			want := echoed{taken: true}
			if !strings.HasPrefix(options, "-tls1_2") {
				for i, command := range "kKkKK" { // a capital asks the server to update too
					say(string(command), "KEYUPDATE")
					say("line "+strconv.Itoa(i), "line "+strconv.Itoa(i))
				}
				want.updatesIn, want.updatesOut = 5, 3
			}
			say("bye", "bye")
			testkit.Must(t, errors.Join(in.Close(), cmd.Wait()))
			got := testkit.Receive(t, s.ended)
			if want.suite = got.suite; got != want {
				t.Errorf("the server saw %+v, want %+v", got, want)
			}
		})
	}
}

func TestJava(t *testing.T) {
	s := startEcho(t, 5)
	var names []string
	for id := range suites {
		if name := tls.CipherSuiteName(id); !strings.Contains(name, "_RSA_") {
			names = append(names, name)
		}
	}
	args := append([]string{"testdata/Echo.java", s.authority.CertFile, strconv.Itoa(s.addr.Port)}, names...)
	if output, err := testkit.Command(t, "java", args...).CombinedOutput(); err != nil {
		t.Fatalf("java (scripts/setup.sh installs it): %v\n%s", err, output)
	}
	for range names {
		e := testkit.Receive(t, s.ended)
		if tls13 := suites[e.suite]; !e.taken || tls13 != (e.updatesIn > 20) || tls13 != (e.updatesOut > 20) {
			t.Errorf("the server saw %+v", e)
		}
	}
}
