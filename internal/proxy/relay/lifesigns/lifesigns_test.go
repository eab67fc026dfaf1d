package lifesigns

import "testing"

func TestSilenceIsAKillOnlyIfNothingCanHaveBeenLost(t *testing.T) {
	for name, c := range map[string]struct {
		endToEnd, loopback, orderly bool
		unread                      int
		want                        bool
	}{
		"an orderly end":           {true, false, true, 0, true},
		"a reset on one host":      {true, true, false, 0, true},
		"a reset from afar":        {true, false, false, 0, false},
		"something in between":     {false, true, true, 0, false},
		"it may have been blocked": {true, true, true, leastBuffered, false},
	} {
		var l Signs
		l.Connected(c.endToEnd, c.loopback)
		l.Received(make([]byte, c.unread))
		if l.HungUp(c.orderly, true); l.MayHaveKeptLocks(false) != c.want {
			t.Errorf("%s: a claim should be allowed: %v", name, c.want)
		}
		if l.EndedWithNoError() != c.want {
			t.Errorf("%s: no error should have been lost: %v", name, c.want)
		}
		if l.GotError(); l.EndedWithNoError() {
			t.Errorf("%s: its error is forgotten", name)
		}
	}
}

func TestALateFatalBarsAClaim(t *testing.T) {
	var l Signs
	l.EpochOver(true)
	l.Received([]byte("SFATAL\x00VFATAL\x00C57P01\x00RProcessInterrupts\x00\x00"))
	if !l.EndedAlone() || l.MayHaveKeptLocks(true) {
		t.Error("a backend that has ended by itself may have kept its locks")
	}
}
