package sample

import (
	"os"
	"syscall"
	"testing"
	"time"
)

func TestPasses(*testing.T)    {}
func TestSkipped(t *testing.T) { t.Error("it was to be left out") }
func TestPanics(*testing.T)    { panic("on purpose") }
func TestExits(*testing.T)     { os.Exit(0) }

func TestIsKilled(*testing.T) {
	_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
	select {}
}

func TestFailsInASubtest(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"a", "b", "c"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if time.Sleep(20 * time.Millisecond); name == "b" {
				t.Error("on purpose")
			}
		})
	}
}
