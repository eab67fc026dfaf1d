package signals

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"testing"
)

const signalVariable = "HOLDFAST_TEST_SIGNAL"

// As a child, the test's binary signals itself, restarts, and prints what it is then asked for.
func TestMain(m *testing.M) {
	number, err := strconv.Atoi(os.Getenv(signalVariable))
	if err != nil {
		os.Exit(m.Run())
	}
	r := Catch()
	if !r.Restarted {
		if _ = syscall.Kill(os.Getpid(), syscall.Signal(number)); number != 0 {
			<-r.Stop.Done()
		}
		panic(r.Exec(os.Args[0]))
	}
	_ = syscall.Kill(os.Getpid(), syscall.SIGUSR2) // it is taken after any that was passed on
	<-r.Restart
	fmt.Print(r.Stop.Err() != nil, r.Hurry.Err() != nil, os.Getenv(restartVariable) != "")
}

func TestARequestToStopOutlastsARestart(t *testing.T) {
	for signal, want := range map[syscall.Signal]string{0: "false false false", syscall.SIGTERM: "true false false", syscall.SIGINT: "true true false"} {
		child := exec.CommandContext(t.Context(), os.Args[0])
		child.Env = append(os.Environ(), fmt.Sprintf("%s=%d", signalVariable, signal))
		if got, err := child.Output(); err != nil || string(got) != want {
			t.Errorf("after signal %d: %q, %v; want %q", signal, got, err, want)
		}
	}
}
