package engine

import (
	"os/exec"
	"testing"
	"time"
)

func TestAProcessIsExitingBeforeItIsReaped(t *testing.T) {
	cmd := exec.CommandContext(t.Context(), "sleep", "60")
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	defer cmd.Wait() //nolint:errcheck // it is killed
	if exiting(cmd.Process.Pid) {
		t.Error("a live process is taken for a dying one")
	}
	if err := cmd.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	for start := time.Now(); !exiting(cmd.Process.Pid); time.Sleep(time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatal("a killed process is taken for a live one")
		}
	}
}
