package pacing

import "testing"

func TestWhatBecomesOfALongReply(t *testing.T) {
	for reply, want := range map[Reply]Action{
		{Held: HoldBack}:                                    PassOn,
		{Held: HoldBack, Costly: true}:                      Hold,
		{Held: HoldBackUnproven, Costly: true}:              PassOn,
		{Held: HoldBackUnproven, Limited: true}:             Hold,
		{Held: HoldBack, Replica: true}:                     Hold,
		{Held: HoldBackUnproven, Replica: true}:             RunOnPrimary,
		{Held: HoldBackUnproven, Replica: true, Seen: true}: PassOn,
	} {
		if got := reply.Decide(); got != want {
			t.Errorf("%+v: %v", reply, got)
		}
	}
}
