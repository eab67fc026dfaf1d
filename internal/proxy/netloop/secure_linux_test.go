package netloop

import (
	"syscall"
	"testing"

	"holdfast/internal/tools/testkit"
)

func TestAnInheritedConnectionTellsWhetherItIsSecure(t *testing.T) {
	for _, c := range []struct {
		domain        int
		tls           []byte
		secure, known bool
	}{{syscall.AF_INET, nil, false, true}, {syscall.AF_INET, []byte("keys"), true, true}, {syscall.AF_UNIX, nil, false, false}} {
		fd, err := syscall.Socket(c.domain, syscall.SOCK_STREAM, 0)
		testkit.Must(t, err)
		if secure, known := (&Inherited{fd: fd, tls: c.tls}).Secure(); secure != c.secure || known != c.known {
			t.Errorf("%+v: got %t, known %t", c, secure, known)
		}
		testkit.Must(t, syscall.Close(fd))
	}
}
