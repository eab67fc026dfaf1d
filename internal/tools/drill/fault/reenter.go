package fault

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
)

// outsideVariable tells a process which network namespace it has left.
const outsideVariable = "HOLDFAST_DRILL_OUTSIDE"

func networkNamespace() string {
	name, _ := os.Readlink("/proc/self/ns/net") // there is none off Linux
	return name
}

// Inside reports whether this process was started by Reenter, and so may change
// its network and its mounts without touching the machine's.
func Inside() bool {
	outside := os.Getenv(outsideVariable)
	return outside != "" && outside != networkNamespace()
}

// Reenter replaces this process by the same command in network and mount
// namespaces of its own. It returns only if it cannot.
func Reenter() error {
	if runtime.GOOS != "linux" || os.Geteuid() != 0 {
		return errors.New("faults of the network or of a full disk need root on Linux, to give each member a network namespace")
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	unshare, err := exec.LookPath("unshare")
	if err != nil {
		return err
	}
	args := append([]string{"unshare", "--net", "--mount", "--", self}, os.Args[1:]...)
	err = syscall.Exec(unshare, args, append(os.Environ(), outsideVariable+"="+networkNamespace()))
	return fmt.Errorf("run unshare: %w", err)
}
