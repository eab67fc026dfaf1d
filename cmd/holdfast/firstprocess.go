package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"holdfast/internal/proxy/keeper"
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
	go passSignals(signals, cmd.Process, isProxy)
	for last := 0; ; {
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
		if pid == cmd.Process.Pid && !isProxy {
			return last
		}
	}
}

// passSignals repeats a request to stop whenever the keeper that took it has gone, since that may have died before it acted.
func passSignals(signals <-chan os.Signal, to *os.Process, isProxy bool) {
	const pause = 50 * time.Millisecond
	pass := func(s os.Signal) {
		for to.Signal(s) != nil && isProxy {
			if pid := keeper.StandIn(); pid != 0 {
				to, _ = os.FindProcess(pid) // it cannot fail on Unix
			} else {
				time.Sleep(pause) // the worker is starting one
			}
		}
	}
	var stop os.Signal
	var looks <-chan time.Time
	for {
		select {
		case s := <-signals:
			if pass(s); s == syscall.SIGTERM || s == syscall.SIGINT {
				stop, looks = s, time.Tick(pause)
			}
		case <-looks:
			if to.Signal(syscall.Signal(0)) != nil {
				pass(stop)
			}
		}
	}
}
