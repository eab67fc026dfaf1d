package drill_test

import (
	"strings"
	"testing"

	"holdfast/internal/tools/drill"
)

func TestTheStartTimeIsGivenOrAskedFor(t *testing.T) {
	for _, c := range []struct{ flag, input, output, complaint string }{
		{flag: "1700000000.5"},
		{flag: "-", input: "1700000000.5\n", output: "ready\n"},
		{flag: "-", input: "noon\n", output: "ready\n", complaint: `"noon" is not a Unix time`},
		{flag: "-", output: "ready\n", complaint: "read the start time"},
	} {
		var out strings.Builder
		startAt, err := drill.ParseStart(c.flag, strings.NewReader(c.input), &out)
		if err != nil || out.Len() > 0 {
			t.Fatalf("%+v: before the sessions were open, got %v and the output %q", c, err, &out)
		}
		start, err := startAt(t.Context())
		switch {
		case out.String() != c.output:
			t.Errorf("%+v: the output was %q", c, &out)
		case c.complaint == "" && (err != nil || start.UnixMilli() != 1700000000500):
			t.Errorf("%+v: got %v, %v", c, start, err)
		case c.complaint != "" && (err == nil || !strings.Contains(err.Error(), c.complaint)):
			t.Errorf("%+v: got the error %v", c, err)
		}
	}
	if _, err := drill.ParseStart("noon", nil, nil); err == nil {
		t.Error("a flag that is no time was accepted")
	}
}
