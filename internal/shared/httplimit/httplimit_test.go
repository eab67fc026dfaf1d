package httplimit

import (
	"errors"
	"io"
	"net"
	"net/http"
	"testing"
	"time"
)

func TestOnlyTheNewestOfTheCountedConnectionsStay(t *testing.T) {
	note := Newest(2, http.StateNew)
	connect := func() (server, client net.Conn) {
		server, client = net.Pipe()
		note(server, http.StateNew)
		return server, client
	}
	trusted, trustedClient := connect()
	note(trusted, http.StateActive)
	_, oldest := connect()
	_, older := connect()
	_, newest := connect()
	if _, err := oldest.Read(nil); !errors.Is(err, io.EOF) {
		t.Errorf("the oldest stranger reads %v", err)
	}
	for _, kept := range []net.Conn{trustedClient, older, newest} {
		if err := kept.SetDeadline(time.Time{}); err != nil {
			t.Errorf("another connection was closed: %v", err)
		}
	}
}
