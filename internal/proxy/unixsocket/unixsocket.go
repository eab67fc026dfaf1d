// Package unixsocket gives a proxy a Unix socket, by relaying it to the proxy's own TCP port.
//
// A session outlives its worker because the kernel counts the bytes of a TCP socket, which it does not for a Unix one.
// So the relay runs in the keeper, and the workers see only TCP. See journal/vouched-logins.md.
package unixsocket

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"holdfast/internal/shared/login"
	"holdfast/internal/shared/wait"
	"holdfast/internal/shared/wire"
)

// MostClients takes the limit on open files. Each costs the keeper two more than a client on TCP.
func MostClients(files int) int { return files / 8 }

var errNoRoom = &wire.Error{Severity: wire.SeverityFatal, Code: "53300", Message: "sorry, too many clients already on the Unix socket"}

// Start serves the socket at path, once no other proxy does. stop lets the last replies through, and removes it.
func Start(path, listen string, log *slog.Logger) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := serve(ctx, path, listen); err != nil && ctx.Err() == nil {
			log.Error("the Unix socket is not served", "path", path, "error", err)
		}
	}()
	return func() {
		cancel()
		select {
		case <-done:
		case <-time.After(time.Second):
		}
	}
}

func serve(ctx context.Context, path, listen string) error {
	var files syscall.Rlimit
	lock, err := os.OpenFile(path+".holdfast", os.O_CREATE|os.O_RDONLY|syscall.O_NOFOLLOW, 0o600)
	if err := errors.Join(err, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files)); err != nil {
		return err
	}
	defer lock.Close()
	for syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil { // as with reuse_port
		if err := wait.Sleep(ctx, 100*time.Millisecond); err != nil {
			return err
		}
	}
	listener, err := bind(path)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	var relays sync.WaitGroup
	defer relays.Wait()
	for room := make(chan struct{}, MostClients(int(min(files.Cur, 1<<30)))); ctx.Err() == nil; {
		client, err := listener.Accept()
		if err != nil {
			_ = wait.Sleep(ctx, 100*time.Millisecond) // for descriptors to come free
			continue
		}
		select {
		case room <- struct{}{}:
			relays.Go(func() { relay(client, listen); <-room })
		default:
			_, _ = client.Write(errNoRoom.Append(nil)) // the first write never waits
			client.Close()
		}
	}
	return nil
}

// bind replaces a socket that a crash has left, and no other file.
func bind(path string) (net.Listener, error) {
	other, err := net.Dial("unix", path)
	if err == nil {
		other.Close()
		return nil, errors.New("another server is listening there")
	}
	if info, statErr := os.Lstat(path); statErr == nil && info.Mode()&os.ModeSocket != 0 && errors.Is(err, syscall.ECONNREFUSED) {
		_ = os.Remove(path) // or else Listen says why not
	}
	listener, err := net.Listen("unix", path)
	if err != nil {
		return nil, err
	}
	return listener, os.Chmod(path, 0o777)
}

func relay(client net.Conn, listen string) {
	defer client.Close()
	host, port, _ := net.SplitHostPort(listen) // checked with the configuration
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = "127.0.0.1"
	}
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: login.UnixLoopback.AsSlice()}, Timeout: 10 * time.Second}
	worker, err := dialer.Dial("tcp4", net.JoinHostPort(host, port))
	if err != nil {
		return // the proxy is starting or draining
	}
	defer worker.Close()
	go func() {
		pass(worker, client)
		_ = worker.(*net.TCPConn).CloseWrite() // the worker then hangs up
	}()
	pass(client, worker)
}

// pass hides the sockets' types, since a splice would keep a pipe open for each.
func pass(to io.Writer, from io.Reader) {
	_, _ = io.CopyBuffer(struct{ io.Writer }{to}, struct{ io.Reader }{from}, make([]byte, 16<<10)) // either end notices by itself
}
