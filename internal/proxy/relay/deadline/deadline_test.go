package deadline

import (
	"testing"
	"time"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/route"
)

const hold = 10 * time.Second

// request has no primary, since its frontier has never been answered.
func request(now time.Duration, c *Clock) Request {
	return Request{Limits: Limits{Hold: hold, Queue: hold}, Now: now, Frontier: &route.Frontier{}, Clock: c, Client: &Client{}, ForPrimary: true}
}

func TestAllWaitsOfARequestShareOneLimit(t *testing.T) {
	var c Clock
	request(time.Second, &c).Begin(0)
	if !request(time.Second, &c).BeginWait() || request(2*time.Second, &c).BeginWait() {
		t.Error("only the first wait sets the deadline")
	}
	due := c.Due()
	if step := request(5*time.Second, &c).CheckWait(4*time.Second, nil); step != WaitOn {
		t.Errorf("after 4 s the step is %d", step)
	}
	c.EndWait()
	if request(5*time.Second, &c).BeginWait(); c.Due() != due {
		t.Errorf("the second wait ends at %v, and the first would have at %v", c.Due(), due)
	}
	if step := request(due, &c).CheckWait(time.Millisecond, nil); step != TimeOut || due >= time.Second+hold {
		t.Errorf("at %v the step is %d", due, step)
	}
	if c.Refusal() != failure.NoPrimary {
		t.Errorf("the refusal is %v", c.Refusal())
	}
}

func TestOnlyRepeatedStarvationBringsARefusalForward(t *testing.T) {
	const every = 10 * time.Millisecond
	var s Starvation
	if s.Note(time.Second, every, 5*time.Second); s.Expected(5*time.Second) != 0 {
		t.Error("one freeze is expected to recur")
	}
	if s.Note(time.Second, every, 6*time.Second); s.Expected(6*time.Second) != time.Second || s.Expected(8*time.Second) != 0 {
		t.Error("two in a row must be expected to recur, for a while")
	}
}
