package server

import (
	"maps"
	"slices"
	"testing"
)

func TestEveryDirectConnectionShowsInTheAttendance(t *testing.T) {
	before := Attendance{
		Sessions: map[uint32]Attendee{1: {Database: "d", IdleSince: 5}, 2: {Database: "other"}, 3: {Database: "d", Agent: true}},
		Logins:   map[string]Logins{"d": {Count: 10}},
		Known:    map[uint32]string{3: "d", 4: "d"},
	}
	logIn := func(a *Attendance) { a.Logins["d"] = Logins{Count: 11} }
	for name, c := range map[string]struct {
		change   func(*Attendance)
		active   []uint32
		complete bool
	}{
		"stays idle":             {func(*Attendance) {}, nil, true},
		"runs a statement":       {func(a *Attendance) { a.Sessions[1] = Attendee{Database: "d", IdleSince: 6} }, []uint32{1}, true},
		"leaves":                 {func(a *Attendance) { delete(a.Sessions, 1) }, []uint32{1}, true},
		"comes":                  {func(a *Attendance) { logIn(a); a.Sessions[9] = Attendee{Database: "d", IdleSince: 6} }, []uint32{9}, true},
		"comes and goes":         {logIn, nil, false},
		"is one of ours":         {func(a *Attendance) { logIn(a); a.Known[9] = "d" }, nil, true},
		"is hidden by a restart": {func(a *Attendance) { a.Logins["d"] = Logins{10, "later"} }, nil, false},
	} {
		now := Attendance{Sessions: maps.Clone(before.Sessions), Logins: maps.Clone(before.Logins), Known: maps.Clone(before.Known)}
		c.change(&now)
		if active, unknown := now.since(&before, "d"); !slices.Equal(active, c.active) || (unknown == 0) != c.complete {
			t.Errorf("if one %s, got %v, %v", name, active, unknown)
		}
	}
}
