package login_test

import (
	"sync"
	"testing"
	"time"

	"holdfast/internal/shared/login"
	"holdfast/internal/tools/testkit"
)

func TestWrongPasswordsAreRefusedInTurn(t *testing.T) {
	const guesses = 50
	addr, _ := greet(t, login.NewAcceptor(login.Config{Roles: roles}))
	began := time.Now()
	var guessers sync.WaitGroup
	for range guesses {
		guessers.Go(func() {
			if err := dialAlice(t, login.Target{Addr: addr}, login.Password("wrong")); codeOf(err) != "28P01" {
				t.Errorf("a wrong password got %v", err)
			}
		})
	}
	err := dialAlice(t, login.Target{Addr: addr}, login.Password("pw"))
	guessers.Wait()
	testkit.Must(t, err)
	if took := time.Since(began); took < guesses*10*time.Millisecond {
		t.Errorf("%d wrong passwords were refused in %v", guesses, took)
	}
}
