//go:build linux

// Command event-loop times one client's round trips to an echo server that is
// pinned to one core, for several ways of driving the socket:
//
//	go run . -server 2 -client 3
//
// "aside" is the round trip to an ordinary goroutine in the same server while
// the loop is in use, which is what a login or a frontier request would see.
package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"holdfast/internal/proxy/netloop"
)

var modes = []string{"bare", "bare-timeout", "netloop", "goroutine"}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func main() {
	server, client := flag.String("server", "2", "the server's core"), flag.Int("client", 3, "the client's core")
	mode := flag.String("serve", "", "be the server, in this mode")
	flag.Parse()
	if *mode != "" {
		serve(*mode)
		return
	}
	results := map[string][3][]float64{}
	for range 7 {
		for _, mode := range modes {
			r := results[mode]
			for i, v := range measure(mode, *server, *client) {
				r[i] = append(r[i], v)
			}
			results[mode] = r
		}
	}
	fmt.Println("|mode|median round trip µs|server CPU µs a round trip|aside, mean µs|\n|---|---|---|---|")
	for _, mode := range modes {
		fmt.Print("|", mode)
		for _, v := range results[mode] {
			slices.Sort(v)
			fmt.Printf("|%.1f (%.1f-%.1f)", v[len(v)/2], v[0], v[len(v)-1])
		}
		fmt.Println("|")
	}
}

func measure(mode, serverCore string, clientCore int) [3]float64 {
	cmd := exec.Command("taskset", "-c", serverCore, os.Args[0], "-serve", mode)
	out := must(cmd.StdoutPipe())
	must(0, cmd.Start())
	addrs := strings.Fields(must(bufio.NewReader(out).ReadString('\n')))
	main, aside := descriptor(must(net.Dial("tcp", addrs[0]))), descriptor(must(net.Dial("tcp", addrs[1])))
	done, asideMean := make(chan struct{}), make(chan float64)
	go func() {
		var total, n float64
		for {
			select {
			case <-done:
				asideMean <- total / n
				return
			case <-time.After(20 * time.Millisecond):
				total, n = total+roundTrip(aside), n+1
			}
		}
	}()
	runtime.LockOSThread()
	var cores unix.CPUSet
	cores.Set(clientCore)
	must(0, unix.SchedSetaffinity(0, &cores))
	var trips []float64
	for start := time.Now(); time.Since(start) < time.Second; {
		trips = append(trips, roundTrip(main))
	}
	close(done)
	mean := <-asideMean
	must(0, cmd.Process.Kill())
	_ = cmd.Wait()
	slices.Sort(trips)
	cpu := cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	return [3]float64{trips[len(trips)/2], float64(cpu.Microseconds()) / float64(len(trips)), mean}
}

// descriptor takes c out of the runtime's poller and makes it blocking.
func descriptor(c net.Conn) (fd int) {
	defer c.Close()
	must(0, must(c.(syscall.Conn).SyscallConn()).Control(func(f uintptr) { fd = must(unix.FcntlInt(f, unix.F_DUPFD_CLOEXEC, 0)) }))
	must(0, unix.SetNonblock(fd, false))
	return fd
}

func roundTrip(fd int) float64 {
	var p [64]byte
	start := time.Now()
	must(unix.Write(fd, p[:]))
	must(unix.Read(fd, p[:]))
	return float64(time.Since(start)) / 1000
}

type echo struct{ *netloop.Conn }

func (e *echo) Receive(p []byte) { e.Write(p) }
func (e *echo) Drained()         {}
func (e *echo) Closed()          {}

func copyBack(l net.Listener) {
	c := must(l.Accept())
	_, _ = io.Copy(struct{ io.Writer }{c}, struct{ io.Reader }{c})
}

func serve(mode string) {
	main, aside := must(netloop.Listen("127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))
	if strings.HasPrefix(mode, "bare") {
		main = must(net.Listen("tcp", "127.0.0.1:0"))
	}
	fmt.Println(main.Addr(), aside.Addr())
	go copyBack(aside)
	switch mode {
	case "goroutine":
		copyBack(main)
	case "netloop":
		loop, e := must(netloop.New()), &echo{}
		e.Conn = must(loop.Adopt(must(main.Accept()), e))
		must(0, loop.Run(context.Background(), func() time.Duration { return 500 * time.Microsecond }))
	default:
		bare(descriptor(must(main.Accept())), mode == "bare-timeout")
	}
}

// bare is the least that an epoll loop can do. With timed, each sleep carries
// its own timeout of one millisecond.
func bare(fd int, timed bool) {
	ep, timeout := must(unix.EpollCreate1(0)), -1
	if timed {
		timeout = 1
	}
	must(0, unix.EpollCtl(ep, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN}))
	events, p := make([]unix.EpollEvent, 1), make([]byte, 1024)
	for {
		if n, _ := unix.EpollWait(ep, events, timeout); n > 0 {
			must(unix.Write(fd, p[:must(unix.Read(fd, p))]))
		}
	}
}
