package testkit

import (
	"context"
	"log"
	"os/exec"
	"time"
)

// The kit's deadlines are generous, since they only decide how soon a broken test fails.
const (
	// Patience is how long to wait for one thing: a statement, a start, a condition.
	Patience = 90 * time.Second
	// LongPatience is how long to wait for a whole workload or program.
	LongPatience = 4 * Patience
)

// Context returns a context that ends after Patience, or with the test. Tests
// use it for every call, where t.Context would let the call hang.
func Context(t T) context.Context { return contextFor(t, Patience) }

// LongContext returns a context that ends after LongPatience, or with the test.
func LongContext(t T) context.Context { return contextFor(t, LongPatience) }

func contextFor(t T, limit time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	t.Cleanup(cancel)
	return ctx
}

// Command is exec.Command for a program that is killed after LongPatience, or with the test.
func Command(t T, name string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(LongContext(t), name, args...)
	cmd.WaitDelay = 10 * time.Second // its own children may keep its output open
	return cmd
}

// Eventually repeats check until it returns nil. It fails the test after Patience.
func Eventually(t T, what string, check func() error) {
	t.Helper()
	for start := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if time.Since(start) > Patience {
			t.Fatalf("gave up waiting until %s: %v", what, err)
		}
	}
}

// Receive is <-from, but fails the test after Patience.
func Receive[V any](t T, from <-chan V) (value V) {
	t.Helper()
	select {
	case value = <-from:
	case <-time.After(Patience):
		t.Fatalf("gave up waiting for a channel after %v", Patience)
	}
	return value
}

// LogOnFailure logs what describe returns if the test fails. It also does so
// just before "go test" runs out of time, which would skip every cleanup.
func LogOnFailure(t T, describe func() string) {
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("%s", describe())
		}
	})
	test, ok := t.(interface {
		Name() string
		Deadline() (time.Time, bool)
	})
	if !ok {
		return
	}
	if deadline, limited := test.Deadline(); limited {
		const notice = 5 * time.Second
		alarm := time.AfterFunc(time.Until(deadline)-notice, func() { log.Printf("%s is out of time:\n%s", test.Name(), describe()) })
		t.Cleanup(func() { alarm.Stop() })
	}
}
