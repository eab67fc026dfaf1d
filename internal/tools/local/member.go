package local

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"holdfast/internal/agent/engine"
)

const (
	firstRestartDelay = 250 * time.Millisecond
	lastRestartDelay  = 5 * time.Second
	// steadyAfter is how long a process must live for its next restart to be quick again.
	steadyAfter = 2 * time.Second
)

// member is one agent or proxy, through all its restarts.
type member struct {
	region  string
	zone    string
	name    string
	command string // "agent" or "proxy"
	dsn     string
	http    string
	listens []string

	// The rest is guarded by Cluster.mu.
	process *os.Process   // nil while it is down
	exited  chan struct{} // closed when the latest process has ended
	failed  bool          // and it was not with 0
	standIn int           // the keeper of a proxy that has outlived that, and is not restarted
	held    bool
	delay   time.Duration // before its last restart
}

func (m *member) isNode() bool { return m.command == "agent" }

func (m *member) pid() int {
	if m.process == nil {
		return m.standIn
	}
	return m.process.Pid
}

// launch starts the member's process. The caller holds c.mu.
func (c *Cluster) launch(m *member) error {
	if m.isNode() {
		dir := filepath.Join(c.opts.Dir, m.name)
		if err := os.MkdirAll(dir, 0o755); err != nil {
			return err
		}
		if err := letThrough(dir); err != nil {
			return err
		}
	}
	log, err := os.OpenFile(c.LogPath(m.name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()

	argv := []string{c.opts.Binary, m.command, "--config", c.ConfigPath(m.name)}
	if c.opts.Wrap != nil {
		argv = slices.Concat(c.opts.Wrap(m.name), argv)
	}
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, engine.ChildAttributes(syscall.SIGINT)
	// The kernel may share the cores out by sessions: see package priority. In one, all proxies together would weigh as much as one backend.
	cmd.SysProcAttr.Setpgid, cmd.SysProcAttr.Setsid = false, true
	if c.handle != nil && m.isNode() {
		cmd.ExtraFiles = []*os.File{c.handle}
	}

	started, exited := make(chan error), make(chan struct{})
	go func() {
		// The child is told of our death when the thread that made it ends.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := cmd.Start()
		if started <- err; err != nil {
			return
		}
		since := time.Now()
		_ = cmd.Wait() // ProcessState says it all
		c.noteExit(m, cmd.ProcessState, time.Since(since))
		close(exited)
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", m.name, err)
	}
	m.process, m.exited, m.standIn = cmd.Process, exited, 0
	c.publish()
	return nil
}

func (c *Cluster) noteExit(m *member, state *os.ProcessState, lived time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	m.process, m.failed = nil, !state.Success()
	switch c.phase {
	case starting:
		c.abortStart(fmt.Errorf("%s ended with %v; the end of %s:\n%s", m.name, state, c.LogPath(m.name), tail(c.LogPath(m.name), 10)))
	case running:
		c.opts.Logger.Warn("member ended", "member", m.name, "how", state.String(), "log", c.LogPath(m.name))
		c.publish()
		if lived > steadyAfter {
			m.delay = 0
		}
		if !c.opts.NoRestart {
			c.restartLater(m)
		}
		if !m.isNode() && (c.opts.NoRestart || m.held) {
			go c.followStandIns(m)
		}
	}
}

// followStandIns keeps a proxy's id current for as long as its workers replace its keepers.
func (c *Cluster) followStandIns(m *member) {
	path := c.ConfigPath(m.name)
	// One look can miss them all, if each is replaced while it lasts.
	for misses, watched := 0, true; watched && misses < 3; time.Sleep(100 * time.Millisecond) {
		pid, all := 0, ProxyPIDs(path)
		if i := slices.IndexFunc(all, func(pid int) bool { return !isWorker(pid) }); i >= 0 {
			pid = all[i]
		}
		if misses++; len(all) > 0 {
			misses = 0
		}
		c.mu.Lock()
		if watched = c.phase == running && m.process == nil; watched && m.standIn != pid {
			m.standIn = pid
			c.publish()
		}
		c.mu.Unlock()
	}
}

// restartLater waits longer each time that a member dies young. The caller holds c.mu.
func (c *Cluster) restartLater(m *member) {
	m.delay = min(max(2*m.delay, firstRestartDelay), lastRestartDelay)
	time.AfterFunc(m.delay, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.phase != running || m.held || m.process != nil {
			return
		}
		if err := c.launch(m); err != nil {
			c.opts.Logger.Error("restart failed", "member", m.name, "error", err)
			c.restartLater(m)
			return
		}
		c.opts.Logger.Info("member restarted", "member", m.name, "pid", m.pid())
	})
}

// stopMembers asks the members to stop at once, and kills those that take too long.
func (c *Cluster) stopMembers(members []*member, patience time.Duration) {
	signalAll := func(signals ...syscall.Signal) (exits []chan struct{}) {
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, m := range members {
			SignalProxy(c.ConfigPath(m.name), syscall.SIGCONT)
			if m.process == nil {
				continue
			}
			for _, s := range signals {
				_ = m.process.Signal(s) // it may have just ended
			}
			exits = append(exits, m.exited)
		}
		return exits
	}
	killProxies := func() {
		for _, m := range members {
			KillProxy(c.ConfigPath(m.name))
		}
	}
	kill := time.AfterFunc(patience, func() {
		killProxies() // first, since a worker would replace its keeper
		signalAll(syscall.SIGKILL)
	})
	defer kill.Stop()
	for _, exited := range signalAll(syscall.SIGINT, syscall.SIGCONT) {
		<-exited
	}
	killProxies()
}

// LogTails returns the last lines of the log of each member of the cluster in dir.
func LogTails(dir string, lines int) string {
	var b strings.Builder
	logs, _ := os.ReadDir(filepath.Join(dir, "logs")) // there are none before the first start
	for _, log := range logs {
		fmt.Fprintf(&b, "--- %s\n%s\n", log.Name(), tail(filepath.Join(dir, "logs", log.Name()), lines))
	}
	return b.String()
}

func tail(path string, lines int) string {
	text, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	all := strings.Split(strings.TrimSpace(string(text)), "\n")
	return strings.Join(all[max(0, len(all)-lines):], "\n")
}
