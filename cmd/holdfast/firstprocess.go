package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"holdfast/internal/keeper"
)

// runAsFirstProcess is for a container. Its first process inherits every orphan, and must collect them. That would take the exit statuses
// of a command's own children, so the command runs as a child, and gets the signals. It returns the exit status.
func runAsFirstProcess() int {
	signals := make(chan os.Signal, 8)
	signal.Notify(signals, syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM, syscall.SIGUSR2)
	path, err := os.Executable()
	cmd := &exec.Cmd{Path: path, Args: os.Args, Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr, Err: err}
	if err := cmd.Start(); err != nil {
		fmt.Fprintln(os.Stderr, "holdfast:", err)
		return 1
	}
	// A proxy's processes replace each other, so it lasts until the last has gone.
	isProxy := os.Args[1] == "proxy"
	ended := make(chan struct{})
	go passSignals(signals, cmd.Process, isProxy, ended)
	for first, last := cmd.Process.Pid, 0; ; {
		var status syscall.WaitStatus
		pid, err := syscall.Wait4(-1, &status, 0, nil)
		if errors.Is(err, syscall.EINTR) {
			continue
		} else if err != nil {
			return last
		}
		if last = status.ExitStatus(); status.Signaled() {
			last = 128 + int(status.Signal())
		}
		if pid == first && !isProxy {
			return last
		} else if pid == first {
			first = 0
			close(ended)
		}
	}
}

// passSignals repeats a request to stop once a proxy's keeper has ended, since that may have died before it acted.
func passSignals(signals <-chan os.Signal, child *os.Process, isProxy bool, ended <-chan struct{}) {
	var stop os.Signal
	toStandIn := func(s os.Signal) {
		for s != nil && isProxy && !keeper.SignalStandIn(s.(syscall.Signal)) {
			time.Sleep(50 * time.Millisecond) // the worker is starting one
		}
	}
	for {
		select {
		case received := <-signals:
			if child.Signal(received) != nil {
				toStandIn(received)
			} else if received == syscall.SIGTERM || received == syscall.SIGINT {
				stop = received
			}
		case <-ended:
			ended = nil
			toStandIn(stop)
		}
	}
}
