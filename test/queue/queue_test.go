package main

import (
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestNoFailureIsMissed(t *testing.T) {
	o := options{slots: 2, run: regexp.MustCompile(""), skip: regexp.MustCompile("Skipped"), plain: []string{"./testdata/sample"}}
	jobs, err := o.jobs(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	reports := map[string]string{
		"TestPasses": "", "TestFailsInASubtest": "--- FAIL: TestFailsInASubtest/b\n    sample_test.go",
		"TestPanics": "panic: on purpose", "TestExits": "os.Exit(0)", "TestIsKilled": "--- FAIL: TestIsKilled",
	}
	results := drain(t.Context(), jobs, nil, o.slots, func(j job, width int) result { return j.run(t.Context(), width, time.Minute) })
	if len(results) != len(reports) {
		t.Fatalf("ran %d tests of %d", len(results), len(reports))
	}
	for _, r := range results {
		_, name, _ := strings.Cut(r.name, " ")
		if want := reports[name]; r.failed != (want != "") || !strings.Contains(r.report, want) {
			t.Errorf("%s: failed is %t, and the report lacks %q:\n%s", name, r.failed, want, r.report)
		}
		if name == "TestFailsInASubtest" && (r.parts != 3 || r.work == 0) {
			t.Errorf("counted %d parts of 3, which took %v s", r.parts, r.work)
		}
	}
}

func TestTheLongestGoesFirstAndHasItsSlots(t *testing.T) {
	jobs := []job{{pkg: "p", tests: []string{"new"}}, {pkg: "p", tests: []string{"busy"}}, {pkg: "p", tests: []string{"wide"}}}
	known := times{"p busy": {wall: 50, cpu: 200}, "p wide": {wall: 200, parts: 30, work: 900}}
	var running atomic.Int32
	var widths []int
	drain(t.Context(), jobs, known, 4, func(_ job, width int) result {
		if running.Add(1) > 1 {
			t.Error("two ran at once, though they need more than all the slots")
		}
		defer running.Add(-1)
		widths = append(widths, width)
		return result{}
	})
	if !slices.Equal(widths, []int{4, 1, 2}) {
		t.Errorf("they ran with widths of %v", widths)
	}
}
