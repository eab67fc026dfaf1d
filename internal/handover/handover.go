// Package handover lets a process pass its listening sockets, and then anything
// else, to a successor that it starts from the installed binary.
//
// A supervisor sees none of this. The first process stays for as long as any
// successor runs, and passes signals on to them. Any number of earlier processes
// may still be finishing their work when the next upgrade comes.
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
)

// Format is the version of all that passes over a Channel. A release must take
// over from every earlier format, and refuses a later one. Raise it for any change
// that an older release would misread or must not ignore.
const Format = 1

const (
	// formatVariable tells a process that it is a successor, and in which format.
	formatVariable = "HOLDFAST_HANDOVER"
	channelFD      = 3
)

// The messages that open a Channel, in their order.
type (
	// offer comes with the tether, the baton and then the listeners.
	offer struct{ Listeners []string }
	// answer says that the successor could serve. It must not yet, since the
	// old process may have given up on it.
	answer struct{ Version string }
	// consent is the point of no return.
	consent struct{ Given bool }
)

// Process is this process's place in the line of successors.
type Process struct {
	// Predecessor is nil in the first process.
	Predecessor *Channel
	// Requests gets each SIGUSR2, which asks for an Upgrade.
	Requests chan os.Signal

	listeners map[string]*os.File // inherited, and not yet taken
	// Every successor holds the tether, whose other end is the first process's.
	// So each side reads end-of-file from it once the other is gone.
	tether *os.File
	// Only the process that serves new clients holds the baton. The first process
	// reads from its other end how that one has ended.
	baton   *os.File
	serving bool // this successor has had consent

	hangups chan os.Signal // that the first process passes on
	heirs   *heirs         // set in the first process once it has a successor
}

// Join finds out whether this process is a successor, and if so takes what it is offered.
func Join() (*Process, error) {
	p := &Process{listeners: map[string]*os.File{}, Requests: make(chan os.Signal, 1), hangups: make(chan os.Signal, 1)}
	signal.Notify(p.Requests, syscall.SIGUSR2)
	text, inherits := os.LookupEnv(formatVariable)
	if !inherits {
		return p, nil
	}
	if format, err := strconv.Atoi(text); err != nil || format > Format {
		return nil, fmt.Errorf("the running process hands over in format %s, and this release reads only up to %d; restart it instead", text, Format)
	}
	var err error
	if p.Predecessor, err = NewChannel(os.NewFile(channelFD, "predecessor")); err != nil {
		return nil, fmt.Errorf("%s is set, but there is no process to take over from: %w", formatVariable, err)
	}
	var o offer
	files, err := p.Predecessor.Receive(&o)
	if err == nil && len(files) != 2+len(o.Listeners) {
		err = errors.New("some files did not arrive")
	}
	if err != nil {
		return nil, fmt.Errorf("taking over: %w", err)
	}
	p.tether, p.baton = files[0], files[1]
	for i, name := range o.Listeners {
		p.listeners[name] = files[2+i]
	}
	go func() {
		// To kill the process that the supervisor knows is to kill them all.
		_, _ = p.tether.Read(make([]byte, 1))
		os.Exit(1)
	}()
	return p, nil
}

// Listener gives the caller the inherited socket of that name, or nil.
func (p *Process) Listener(name string) *os.File {
	defer delete(p.listeners, name)
	return p.listeners[name]
}

// Ready tells the predecessor that this process could serve, and returns nil if it
// is to. It closes the listeners that were not taken.
func (p *Process) Ready(version string) error {
	for name := range p.listeners {
		p.Listener(name).Close()
	}
	err := p.Predecessor.Send(answer{version})
	if err == nil {
		_, err = p.Predecessor.Receive(&consent{})
	}
	if err != nil {
		return fmt.Errorf("the running process has called the upgrade off: %w", err)
	}
	p.serving = true
	return nil
}

// Successor is a process that has taken over.
type Successor struct {
	*Channel
	PID     int
	Version string
}

// Upgrade runs this process's command line again, and offers the new process
// the listeners under their names. If it fails or ctx ends first, that process is
// gone and nothing has changed. After a success the caller must stop accepting.
func (p *Process) Upgrade(ctx context.Context, listeners map[string]syscall.Conn) (*Successor, error) {
	if p.Predecessor != nil {
		s, err := start(ctx, false, p.tether, p.baton, listeners)
		if err == nil {
			p.baton.Close()
		}
		return s, err
	}
	tether, farTether, err := SocketPair()
	if err != nil {
		return nil, err
	}
	baton, farBaton, err := SocketPair()
	defer closeAll(farTether, farBaton)
	var s *Successor
	if err == nil {
		// From now, since the successor may read its configuration before a change that is being signalled.
		signal.Notify(p.hangups, syscall.SIGHUP)
		s, err = start(ctx, true, farTether, farBaton, listeners)
	}
	if err != nil {
		closeAll(tether, baton)
		return nil, err
	}
	p.heirs = &heirs{group: s.PID, tether: tether, baton: baton}
	return s, nil
}

// start runs a successor, in a new process group or in this process's.
func start(ctx context.Context, newGroup bool, tether, baton *os.File, listeners map[string]syscall.Conn) (*Successor, error) {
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
	cmd.Env = append(os.Environ(), fmt.Sprint(formatVariable, "=", Format))
	cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = os.Stdout, os.Stderr, []*os.File{far}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: newGroup}
	if err := cmd.Start(); err != nil {
		channel.Close()
		return nil, err
	}
	far.Close() // so that its death closes the channel
	s := &Successor{Channel: channel, PID: cmd.Process.Pid}
	if err := s.agree(ctx, tether, baton, listeners); err != nil {
		channel.Close()
		_ = cmd.Process.Kill() // it has usually ended by itself
		if _ = cmd.Wait(); ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		return nil, fmt.Errorf("the new process ended before it was ready (%v)", cmd.ProcessState)
	}
	go cmd.Wait() //nolint:errcheck // the baton tells how it ends
	return s, nil
}

func (s *Successor) agree(ctx context.Context, tether, baton *os.File, listeners map[string]syscall.Conn) error {
	inTime := context.AfterFunc(ctx, s.Close)
	defer inTime()
	var o offer
	files := []syscall.Conn{tether, baton}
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
