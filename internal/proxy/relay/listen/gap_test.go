package listen

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/relay/lifesigns"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

type stirredLine struct{ Line[int] }

func (stirredLine) Stir() {}

func TestHeldNotificationsArePassedOnAsFarAsTheirCommitsHaveSurvived(t *testing.T) {
	// Commit 11 sent a and b, 12 sent c and had no sign-off, 13 sent d, and 14 sent e, whose sign-off has not come.
	var held []byte
	for _, payload := range strings.Fields("a b x11 c d x13 e") {
		n := pgproto3.NotificationResponse{PID: 1, Channel: "news", Payload: payload}
		if payload[0] == 'x' {
			n.Channel = probe.SenderChannel
		}
		held, _ = n.Encode(held)
	}
	const fork = 0
	for _, c := range []struct {
		log  []uint32
		want string
	}{
		{[]uint32{fork}, "[]"}, {[]uint32{11, fork}, "[a b]"}, {[]uint32{11, 12, 13, fork}, "[a b c d]"},
		{[]uint32{11, 12, fork}, "lost"}, {[]uint32{11, 12, 13, 14, fork}, "lost"}, {[]uint32{11, fork, 13}, "lost"},
	} {
		h := NewHub[int](Line[int](stirredLine{}), "UTF8")
		h.Lose(Loss{Life: new(lifesigns.Signs), Held: held})
		var events []control.Event
		for i, xid := range c.log {
			if events = append(events, control.Event{End: control.LSN(i + 1), XID: xid}); xid == fork {
				events[i].Kind = control.ForkEvent
			}
		}
		claim, got := h.gap.doubt.Claim, "lost"
		refusal, _ := claim.Judge(control.Backend{}, 0, events)
		if queue, closed := h.Judge(control.Verdict{Granted: refusal == "", LastHeld: claim.LastHeld(events)}, nil); closed {
			var payloads []string
			for _, msg := range slices.Collect(wire.Messages(queue)) {
				var n pgproto3.NotificationResponse
				if err := n.Decode(msg[wire.HeaderSize:]); err != nil {
					t.Fatal(err)
				}
				payloads = append(payloads, n.Payload)
			}
			got = fmt.Sprint(payloads)
		}
		if got != c.want {
			t.Errorf("with the commits %v, where 0 is the promotion: got %s, want %s", c.log, got, c.want)
		}
	}
}
