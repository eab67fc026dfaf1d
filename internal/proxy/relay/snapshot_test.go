package relay

import (
	"fmt"
	"testing"

	"holdfast/internal/proxy/relay/failure"
)

func TestWhatOfARepeatableReadBlockOutlivesAFailover(t *testing.T) {
	const begin, level, set = "begin isolation level repeatable read", "set transaction isolation level serializable", "set work_mem = 100"
	for _, c := range []struct {
		before     []string
		next, want string
	}{
		{[]string{begin, readCount}, "commit", ""},
		{[]string{"begin", level, readCount}, "commit", ""},
		{[]string{begin, readCount}, readCount, failure.CodeSerialization},
		{[]string{begin, readCount}, insertRow, failure.CodeSerialization},
		{[]string{begin, set, readCount}, "commit", failure.CodeSerialization},
		{[]string{begin, insertRow}, "commit", failure.CodeSerialization},
	} {
		for _, sent := range []bool{false, true} {
			w := newSimulation(t, 1, 2)
			client := w.newClient()
			client.knows(begin, level, set)
			for _, text := range c.before {
				w.want(text, client.query(text), "")
			}
			if sent {
				client.s.Receive(simpleQuery(c.next))
			}
			if w.failOver(); !sent {
				client.answer()
				client.s.Receive(simpleQuery(c.next))
			}
			w.want(fmt.Sprint(c, ", sent before the crash: ", sent), client.answer(), c.want)
			if c.next != "commit" {
				w.want(fmt.Sprint(c, ", and then COMMIT"), client.query("commit"), c.want)
			}
		}
	}
}
