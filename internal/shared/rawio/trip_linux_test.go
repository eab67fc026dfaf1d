package rawio

import (
	"crypto/tls"
	"net"
	"testing"
	"time"
)

func TestTheRoundTripIsKnownThroughEachWrapper(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	c, err := Conn(net.Dial("tcp", l.Addr().String()))
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if trip := RoundTrip(tls.Client(c, nil)); trip <= 0 || trip > time.Minute {
		t.Errorf("the round trip is %v", trip)
	}
}
