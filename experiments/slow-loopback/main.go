// Command slow-loopback runs a command in a network namespace of its own, in
// which every loopback packet takes a set time. It needs root, and no netem.
//
//	unshare -n slow-loopback -delay 1ms COMMAND...
package main

import (
	"bytes"
	"encoding/binary"
	"flag"
	"log"
	"net"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sys/unix"
)

// routes sends what the namespace addresses to itself out through the tunnel,
// and takes it as local when it comes back.
const routes = `set -e
ip link set lo up
ip link set slow up mtu 60000 txqueuelen 10000
for conf in all slow; do
  echo 1 > /proc/sys/net/ipv4/conf/$conf/route_localnet
  echo 1 > /proc/sys/net/ipv4/conf/$conf/accept_local
  echo 0 > /proc/sys/net/ipv4/conf/$conf/rp_filter
done
ip route add 127.0.0.0/8 dev slow src 127.0.0.1 table 100
ip rule add pref 10 iif lo ipproto tcp lookup 100
ip rule add pref 20 lookup local
ip rule del pref 0`

// An agent shares a machine with its server, so its connections are not delayed.
var agentLogin = []byte("application_name\x00holdfast control\x00")

type packet struct {
	due  time.Time
	data []byte
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	delay := flag.Duration("delay", time.Millisecond, "one way")
	flag.Parse()
	if interfaces, err := net.Interfaces(); err != nil || interfaces[0].Flags&net.FlagUp != 0 || flag.NArg() == 0 {
		log.Fatal("usage: unshare -n slow-loopback [-delay D] COMMAND...")
	}
	tunnel, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	check(err)
	request, err := unix.NewIfreq("slow")
	check(err)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	check(unix.IoctlIfreq(tunnel, unix.TUNSETIFF, request))
	check(run("sh", "-c", routes))
	go reflect(tunnel, *delay)
	check(run(flag.Args()...))
}

func run(argv ...string) error {
	command := exec.Command(argv[0], argv[1:]...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	return command.Run()
}

// reflect gives each packet back to the tunnel after the delay.
func reflect(tunnel int, delay time.Duration) {
	var queue []packet
	near := map[uint32]bool{} // by the pair of ports
	buffer := make([]byte, 1<<16)
	for {
		for len(queue) > 0 && time.Until(queue[0].due) <= 0 {
			_, _ = unix.Write(tunnel, queue[0].data)
			queue = queue[1:]
		}
		n, err := unix.Read(tunnel, buffer)
		if err != nil {
			wait := unix.Timespec{Sec: 1}
			if len(queue) > 0 {
				wait = unix.NsecToTimespec(max(0, int64(time.Until(queue[0].due))))
			}
			_, _ = unix.Ppoll([]unix.PollFd{{Fd: int32(tunnel), Events: unix.POLLIN}}, &wait, nil)
			continue
		}
		data := buffer[:n]
		ports := binary.BigEndian.Uint32(data[4*(data[0]&15):])
		if n < 1000 && bytes.Contains(data, agentLogin) {
			near[ports], near[ports<<16|ports>>16] = true, true
		}
		if near[ports] {
			_, _ = unix.Write(tunnel, data)
		} else {
			queue = append(queue, packet{time.Now().Add(delay), bytes.Clone(data)})
		}
	}
}
