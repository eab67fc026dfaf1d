package config

import (
	"bufio"
	"fmt"
	"io"
	"strconv"
	"testing"
)

func TestABlockedLogStopsNobody(t *testing.T) {
	reader, writer := io.Pipe()
	reports := make(chan int64, 1)
	q := newLogQueue(writer, func(dropped int64) { reports <- dropped })
	const lines = 2 * logBacklog
	for i := range lines {
		fmt.Fprintln(q, i)
	}
	kept, dropped := 0, q.dropped.Load()
	for in := bufio.NewScanner(reader); int64(kept) < lines-dropped && in.Scan(); kept++ {
		if kept < logBacklog && in.Text() != strconv.Itoa(kept) {
			t.Fatalf("line %d is %q", kept, in.Text())
		}
	}
	if reported := <-reports; dropped == 0 || reported != dropped {
		t.Errorf("%d lines were dropped, and %d reported", dropped, reported)
	}
}
