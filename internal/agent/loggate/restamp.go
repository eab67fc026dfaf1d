package loggate

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"time"
)

const (
	restampVariable, dataVariable = "HOLDFAST_RESTAMP", "HOLDFAST_RESTAMP_IN"

	restampInterval = 200 * time.Millisecond
)

// Restamp has the gate run a shell command in the data directory after each checkpoint of a primary that has tablespaces.
// Unlike a standby, a primary has no setting for that.
func (l *Launch) Restamp(command, dataDir string) {
	l.Cmd.Env = append(l.Cmd.Env, restampVariable+"="+command, dataVariable+"="+dataDir)
}

func restamp(command, dataDir string) {
	runtime.LockOSThread() // the shell ends with this thread
	for last := (time.Time{}); command != ""; time.Sleep(restampInterval) {
		control, err := os.Stat(filepath.Join(dataDir, "global", "pg_control"))
		if err != nil || control.ModTime().Equal(last) {
			continue
		}
		last = control.ModTime()
		tablespaces, _ := os.ReadDir(filepath.Join(dataDir, "pg_tblspc")) // the server would not run without it
		if _, err := os.Stat(filepath.Join(dataDir, "standby.signal")); err != nil && len(tablespaces) > 0 {
			shell := exec.Command("/bin/sh", "-c", "exec "+command)
			shell.Dir, shell.SysProcAttr = dataDir, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
			_ = shell.Run() // a tablespace may just have been dropped
		}
	}
}
