package main

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"strings"
)

// timing is how a job has run, in seconds.
type timing struct {
	wall, cpu float64
	parts     int     // its subtests that can run side by side
	work      float64 // the sum of their times
}

// times has the timings by the jobs' names.
type times map[string]timing

// worthRecording is the least time of a job whose place in the queue matters.
const worthRecording = 3

// of takes a new test for a short one that runs on two versions of PostgreSQL.
func (t times) of(j job) timing {
	return cmp.Or(t[j.name()], timing{wall: worthRecording, parts: 2, work: 2 * worthRecording})
}

// width is how many subtests run at once: enough to end in about two minutes, and both where there is one for each version.
func (t timing) width(slots int) int {
	const aim, most = 120, 8
	return max(1, min(slots, most, t.parts, max(2, int(math.Ceil(t.work/aim)))))
}

func (t timing) weight(slots int) int {
	return min(slots, max(t.width(slots), int(math.Round(t.cpu/t.wall))))
}

func (t timing) expected(slots int) float64 { return max(t.wall, t.work/float64(t.width(slots))) }

// readTimes takes lines of a package, a test, and the fields of a timing.
func readTimes(path string) (times, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	known := times{}
	for line := range strings.Lines(string(text)) {
		var pkg, test string
		var t timing
		if _, err := fmt.Sscan(line, &pkg, &test, &t.wall, &t.cpu, &t.parts, &t.work); err != nil {
			return nil, fmt.Errorf("%s: %q: %w", path, line, err)
		}
		known[pkg+" "+test] = t
	}
	return known, nil
}

func appendTimes(path string, results []result) error {
	var text strings.Builder
	for _, r := range results {
		if r.wall >= worthRecording {
			fmt.Fprintf(&text, "%s\t%.0f\t%.0f\t%d\t%.0f\n", strings.Replace(r.name, " ", "\t", 1), r.wall, r.cpu, r.parts, r.work)
		}
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	_, err = file.WriteString(text.String())
	return cmp.Or(err, file.Close())
}
