package main

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"holdfast/internal/tools/drill/fault"
)

// link delays the packets between two sets of the sandbox's hosts. It is a tunnel, so it needs no netem.
type link struct{ cut atomic.Bool }

func newLink(box *fault.Sandbox, a, b []string, oneWay time.Duration) *link {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	check(err)
	request, err := unix.NewIfreq("far")
	check(err)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	check(unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
	routes := "link set far up txqueuelen 10000\nroute add default dev far table 100\n"
	for _, x := range a {
		for _, y := range b {
			routes += fmt.Sprintf("rule add iif %s to %s lookup 100\nrule add iif %s to %s lookup 100\n", x, box.Host(y), y, box.Host(x))
		}
	}
	ip := exec.Command("ip", "-batch", "-")
	ip.Stdin, ip.Stderr = strings.NewReader(routes), os.Stderr
	check(box.Err())
	check(ip.Run())
	for _, conf := range []string{"all", "far"} { // of the sandbox's own namespace
		check(os.WriteFile("/proc/sys/net/ipv4/conf/"+conf+"/rp_filter", []byte("0"), 0o644))
	}

	type packet struct {
		due  time.Time
		data []byte
	}
	l, tunnel, queue := &link{}, os.NewFile(uintptr(fd), "far"), make(chan packet, 1<<16)
	go func() {
		for buffer := make([]byte, 1<<16); ; {
			n, err := tunnel.Read(buffer)
			check(err)
			queue <- packet{time.Now().Add(oneWay), bytes.Clone(buffer[:n])}
		}
	}()
	go func() {
		for p := range queue {
			if time.Sleep(time.Until(p.due)); !l.cut.Load() {
				_, _ = tunnel.Write(p.data) // a packet may be lost
			}
		}
	}()
	return l
}
