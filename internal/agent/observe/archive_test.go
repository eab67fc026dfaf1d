package observe

import "testing"

func TestLogIsKeptForAFileThatMeetsOutageAfterOutage(t *testing.T) {
	const name = "000000010000000000000004"
	r, successes := newRefusals(), int64(0)
	for left := 100; left > 1; left-- { // each time that the archive is up, it takes one other file
		r.noteBacklog(left)
		r.add(name, successes)
		r.add(name, successes)
		if successes++; r.unwanted(name) || !r.due(name, successes) {
			t.Fatalf("it is given up, or not offered at once, after %d outages", successes)
		}
	}
	for range mostSpurns {
		r.noteBacklog(1)
		r.add(name, successes)
		successes++
	}
	if !r.unwanted(name) || r.due(name, successes) {
		t.Error("log is kept for good for a file that a working archive refuses")
	}
}
