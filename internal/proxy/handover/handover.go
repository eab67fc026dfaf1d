// Package handover lets a worker start its successor from the installed binary, and pass it the
// listening sockets. The sessions follow through the keeper. Any number of earlier workers may
// still be finishing their work when the next upgrade comes.
package handover

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"strconv"
	"syscall"

	"holdfast/internal/proxy/keeper"
)

// Format is the version of all that passes over a Channel, and of the checkpoints. A release must take
// over from every earlier format since 2, and refuses a later one. Raise it for any change
// that an older release would misread or must not ignore.
const Format = 2

const (
	channelFD = 3
	// A proxy that has been upgraded ever since format 1 still has its first process, which stays for the supervisor.
	// That reads from the other end of the baton how its successors have ended.
	baton = "baton"
)

// The messages that open a Channel, in their order.
type (
	// offer comes with the files.
	offer struct{ Listeners []string }
	// answer says that the successor could serve. It must not yet, since the
	// old process may have given up on it.
	answer struct{ Version string }
	// consent is the point of no return.
	consent struct{ Given bool }
)

// Process is this process's place in the line of successors.
type Process struct {
	// Predecessor is nil unless this process is to take over from a living one.
	Predecessor *Channel
	// Requests gets each SIGUSR2, which asks for an Upgrade.
	Requests chan os.Signal
	// Ties are the tether and the baton, if there are any. Each successor and the keeper must have them too.
	Ties map[string]syscall.Conn

	listeners map[string]*os.File // inherited, and not yet taken
}

// Join takes what the keeper or a predecessor gives this worker.
func Join() (*Process, error) {
	p := &Process{listeners: keeper.Inheritance(), Requests: make(chan os.Signal, 1), Ties: map[string]syscall.Conn{}}
	signal.Notify(p.Requests, syscall.SIGUSR2)
	if text, succeeds := os.LookupEnv(keeper.HandoverVariable); succeeds {
		if err := p.takeOffer(text); err != nil {
			return nil, err
		}
	}
	for _, name := range [...]string{keeper.Tether, baton} {
		if file := p.Listener(name); file != nil {
			p.Ties[name] = file
		}
	}
	return p, nil
}

func (p *Process) takeOffer(text string) error {
	format, err := strconv.Atoi(text)
	if err != nil || format > Format {
		return fmt.Errorf("the running process hands over in format %s, and this release reads only up to %d; restart it instead", text, Format)
	}
	if p.Predecessor, err = NewChannel(os.NewFile(channelFD, "predecessor")); err != nil {
		return fmt.Errorf("%s is set, but there is no process to take over from: %w", keeper.HandoverVariable, err)
	}
	var o offer
	files, err := p.Predecessor.Receive(&o)
	if err == nil && len(files) != len(o.Listeners) {
		err = errors.New("some files did not arrive")
	}
	if err != nil {
		return fmt.Errorf("taking over: %w", err)
	}
	for i, name := range o.Listeners {
		p.Listener(name).Close() // the keeper may have given it too
		p.listeners[name] = files[i]
	}
	return nil
}

// Listener gives the caller the inherited file of that name, or nil.
func (p *Process) Listener(name string) *os.File {
	defer delete(p.listeners, name)
	return p.listeners[name]
}

// CloseOthers closes the inherited files that were not taken.
func (p *Process) CloseOthers() {
	for name := range p.listeners {
		p.Listener(name).Close()
	}
}

// Ready tells the predecessor that this process could serve, and returns nil if it is to.
func (p *Process) Ready(version string) error {
	err := p.Predecessor.Send(answer{version})
	if err == nil {
		_, err = p.Predecessor.Receive(&consent{})
	}
	if err != nil {
		return fmt.Errorf("the running process has called the upgrade off: %w", err)
	}
	return nil
}

// AwaitPredecessor follows Ready, and returns once that process has passed on its last session, or has ended.
func (p *Process) AwaitPredecessor() {
	defer p.Predecessor.Close()
	_, _ = p.Predecessor.Receive(&consent{}) // nothing more is sent
}

// Finish is for a worker that has served, and is ending because it was asked to.
func (p *Process) Finish() {
	if file, held := p.Ties[baton].(*os.File); held {
		_, _ = file.Write([]byte{0}) // the first process may be gone
	}
}

// Successor is a process that has taken over.
type Successor struct {
	*Channel
	PID     int
	Version string
}

// Upgrade runs this process's command line again, and offers the new process
// the files under their names. If it fails or ctx ends first, that process is
// gone and nothing has changed. After a success the caller must stop accepting.
func Upgrade(ctx context.Context, files map[string]syscall.Conn) (*Successor, error) {
	near, far, err := SocketPair()
	if err != nil {
		return nil, err
	}
	defer far.Close()
	channel, err := NewChannel(near)
	if err != nil {
		return nil, err
	}
	cmd := exec.Command(os.Args[0], os.Args[1:]...) // by name, so that a link may have been turned to a new release
	cmd.Env = append(keeper.Environment(true), fmt.Sprint(keeper.HandoverVariable, "=", Format))
	cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = os.Stdout, os.Stderr, []*os.File{far}
	if err := cmd.Start(); err != nil {
		channel.Close()
		return nil, err
	}
	far.Close() // so that its death closes the channel
	s := &Successor{Channel: channel, PID: cmd.Process.Pid}
	if err := s.agree(ctx, files); err != nil {
		channel.Close()
		_ = cmd.Process.Kill() // it has usually ended by itself
		if _ = cmd.Wait(); ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		return nil, fmt.Errorf("the new process ended before it was ready (%v)", cmd.ProcessState)
	}
	go cmd.Wait() //nolint:errcheck // the keeper sees it end
	return s, nil
}

// Started is a successor that the keeper has started.
type Started struct {
	PID     int
	Channel *os.File
}

// Upgrade is the function of that name for it. If it fails, the process ends by itself.
func (started Started) Upgrade(ctx context.Context, files map[string]syscall.Conn) (*Successor, error) {
	channel, err := NewChannel(started.Channel)
	if err != nil {
		return nil, err
	}
	s := &Successor{Channel: channel, PID: started.PID}
	if err := s.agree(ctx, files); err != nil {
		channel.Close()
		return nil, fmt.Errorf("the new process was not ready: %w", err)
	}
	return s, nil
}

func (s *Successor) agree(ctx context.Context, listeners map[string]syscall.Conn) error {
	inTime := context.AfterFunc(ctx, s.Close)
	defer inTime()
	var o offer
	var files []syscall.Conn
	for name, listener := range listeners {
		o.Listeners, files = append(o.Listeners, name), append(files, listener)
	}
	if err := s.Send(o, files...); err != nil {
		return err
	}
	var a answer
	if _, err := s.Receive(&a); err != nil {
		return err
	}
	if s.Version = a.Version; !inTime() {
		return ctx.Err()
	}
	return s.Send(consent{true})
}
