package schemawatch

import (
	"errors"
	"slices"
	"testing"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/tools/testkit"
)

func TestARefreshCoversOnlyWhatTheAgentVouchesFor(t *testing.T) {
	a, err := effects.NewAnalyzer(effects.BuildCatalog([]effects.Table{{Name: "t"}, {Name: "u"}}, nil, nil))
	testkit.Must(t, err)
	uses := func(text string) *effects.Footprint {
		return new(a.Footprint(a.Analyze([]byte(text), effects.Lexing{}), nil, nil))
	}
	onT, onU := uses("table t"), uses("table u")
	var r Refreshes
	run := func(answer control.Looked) control.Look {
		t.Helper()
		request, begins := r.Begin()
		if _, again := r.Begin(); !begins || again {
			t.Fatalf("a refresh began: %t, and a second beside it: %t", begins, again)
		}
		n := r.Next() - 1
		r.Answered(answer, nil)
		if r.Fetched(answer.Generation - 1); r.Ended(n) {
			t.Fatal("it ended before the proxy had its result")
		}
		r.Fetched(answer.Generation)
		return request
	}
	want := func(what string, earliest Refresh, coversT, coversU bool) {
		t.Helper()
		if gotT, gotU := r.Cover(onT, earliest), r.Cover(onU, earliest); gotT != coversT || gotU != coversU {
			t.Errorf("%s: t is covered: %t, and u: %t", what, gotT, gotU)
		}
	}

	first := r.Needed(onT, r.Next())
	r.Begin()
	r.Answered(control.Looked{}, errors.New("no primary"))
	if request := run(control.Looked{Generation: 2, Invalidations: 7}); !slices.Contains(request.Doubted, "t") {
		t.Errorf("after a failure, the agent was asked %v", request)
	}
	want("by name", first, true, false)

	quiet := r.Request(effects.Changes{})
	want("before it has run", quiet, false, false)
	run(control.Looked{Generation: 2, Invalidations: 7})
	want("with no change since", quiet, true, false)

	changed := r.Request(effects.Changes{})
	run(control.Looked{Generation: 3, Invalidations: 8})
	want("after a change", changed, false, false)

	r.Request(effects.Changes{})
	run(control.Looked{Generation: 4, Invalidations: 9, All: true})
	want("after a full pass", changed, true, true)
}
