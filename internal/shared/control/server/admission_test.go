package server

import (
	"fmt"
	"testing"

	"holdfast/internal/shared/control"
)

func TestAPartialCountAdmitsOnlyThoseWhoSurelyFit(t *testing.T) {
	all := admissions{most: newClientCounts()}
	for i, step := range []struct {
		sessions int
		whole    bool
		want     string
	}{
		{0, false, "waits"}, {1, true, "admitted"}, {0, false, "admitted"}, {1, false, "waits"}, {3, false, "refused"}, {3, true, "refused"}, {2, true, "admitted"},
	} {
		a := control.Applicant{ID: fmt.Sprint(i), RoleOID: 1, DatabaseOID: 2}
		answer := control.Answer{Clients: []control.Clients{{RoleOID: 1, DatabaseOID: 2, Count: step.sessions}}, Applicants: []control.Applicant{a}}
		got := "waits"
		for _, full := range all.decide([]control.Admission{{Applicant: a, Limits: control.ConnectionLimits{Role: 3}}}, []control.Answer{answer}, step.whole) {
			got = map[bool]string{false: "admitted", true: "refused"}[full.Role]
		}
		if got != step.want {
			t.Errorf("step %d, %+v: %s", i, step, got)
		}
	}
}
