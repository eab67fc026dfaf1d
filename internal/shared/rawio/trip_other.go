//go:build !linux

package rawio

import (
	"net"
	"time"
)

// RoundTrip is not known here.
func RoundTrip(net.Conn) time.Duration { return 0 }
