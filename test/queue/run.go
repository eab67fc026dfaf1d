package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
	"time"
)

// result is what became of a job.
type result struct {
	name   string
	failed bool
	report string // in the form of "go test" without -v
	timing
}

// verbose is in the name of the test that reports each open case, also when it passes.
const verbose = "ThatAreOpen"

func (j job) run(ctx context.Context, width int, timeout time.Duration) result {
	ctx, cancel := context.WithTimeout(ctx, timeout+time.Minute) // in case it leaves a process that keeps its output open
	defer cancel()
	command := exec.CommandContext(ctx, "go", "tool", "test2json", "-t", j.program, "-test.v=test2json", "-test.paniconexit0",
		"-test.run=^("+strings.Join(j.tests, "|")+")$", fmt.Sprint("-test.parallel=", width), fmt.Sprint("-test.timeout=", timeout))
	command.Dir, command.WaitDelay = j.pkg, time.Minute
	began := time.Now()
	events, err := command.Output()
	r := readEvents(j, events)
	if r.wall = time.Since(began).Seconds(); command.ProcessState != nil {
		r.cpu = (command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Seconds()
	}
	if r.failed = r.failed || err != nil; r.failed {
		r.report += fmt.Sprintf("FAIL\t%s\t%.1fs\t%v\n", r.name, r.wall, err)
	} else if r.wall >= worthRecording {
		r.report += fmt.Sprintf("ok  \t%s\t%.1fs\n", r.name, r.wall)
	}
	return r
}

// readEvents takes the output of test2json. A job has failed unless each of its tests is seen to end well.
func readEvents(j job, events []byte) result {
	r := result{name: j.name()}
	said := map[string]*strings.Builder{}
	var order []string
	ended, parallel := map[string]string{}, map[string]float64{}
	for decoder := json.NewDecoder(bytes.NewReader(events)); ; {
		var e struct {
			Action, Test, Output string
			Elapsed              float64
		}
		if decoder.Decode(&e) != nil {
			break
		}
		if said[e.Test] == nil {
			said[e.Test], order = &strings.Builder{}, append(order, e.Test)
		}
		switch e.Action {
		case "output":
			if !strings.HasPrefix(e.Output, "=== ") && !strings.HasPrefix(strings.TrimSpace(e.Output), "--- FAIL: "+e.Test) {
				said[e.Test].WriteString(e.Output)
			}
		case "pause":
			parallel[e.Test] = 0
		case "pass", "fail", "skip":
			ended[e.Test] = e.Action
			if _, is := parallel[e.Test]; is {
				parallel[e.Test] = e.Elapsed
			}
		}
	}
	for test := range parallel { // only the innermost hold a place while they run
		for at := strings.LastIndex(test, "/"); at >= 0; at = strings.LastIndex(test, "/") {
			test = test[:at]
			delete(parallel, test)
		}
	}
	for _, seconds := range parallel {
		r.parts, r.work = r.parts+1, r.work+seconds
	}
	for _, test := range j.tests {
		r.failed = r.failed || ended[test] != "pass" && ended[test] != "skip"
	}
	r.failed = r.failed || ended[""] == "fail"
	for _, test := range order {
		switch how := ended[test]; {
		case test != "" && how != "pass" && how != "skip":
			r.report += fmt.Sprintf("--- FAIL: %s\n%s", test, said[test])
		case test == "" && r.failed, how == "skip", strings.Contains(test, verbose):
			r.report += said[test].String()
		}
	}
	return r
}
