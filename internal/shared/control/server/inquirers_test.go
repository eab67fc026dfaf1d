package server

import (
	"net"
	"testing"

	"holdfast/internal/shared/control"
)

func TestRequestsThatCameTogetherShareAnAnswerOnlyAfterTheReplays(t *testing.T) {
	first, last := control.FrontierRequest{Catalog: 1, Replaying: true, NeedsVisible: true, NeedsFlush: true}, control.FrontierRequest{Catalog: 2}
	near, far := net.Pipe()
	defer near.Close()
	go func() {
		frames := control.AppendFrontierRequest(control.AppendFrontierRequest(nil, first), last)
		_, _ = far.Write(frames[:control.RequestSize+3]) // a failure shows below
		_, _ = far.Write(frames[control.RequestSize+3:])
	}()
	c := inquirer{conn: near}
	c.receive()
	c.receive()
	if asked, n := c.next(true); asked != first || n != 1 {
		t.Errorf("during the replays it answers %d as %+v", n, asked)
	}
	last.NeedsVisible, last.NeedsFlush = true, true
	if asked, n := c.next(false); asked != last || n != 2 {
		t.Errorf("after them it answers %d as %+v", n, asked)
	}
}
