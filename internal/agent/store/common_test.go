package store

import (
	"context"
	"testing"

	"go.etcd.io/etcd/server/v3/embed"

	"holdfast/internal/shared/cluster"
)

func TestOnlyAWorkingMajorityOutvotesAMember(t *testing.T) {
	own, other, stalled := State{3, 7, "own"}, State{4, 7, "other"}, State{2, 5, "other"}
	for name, c := range map[string]struct {
		states []State
		want   int
	}{
		"a former leader has stalled": {[]State{stalled, own, own, own, own}, 0},
		"a majority has stalled":      {[]State{stalled, stalled, stalled, own, own}, 0},
		"two of five answer alike":    {[]State{other, other, own}, 0},
		"a majority has no leader":    {[]State{{}, {}, {}, own, other}, 0},
		"a majority has gone on":      {[]State{other, other, other, own}, divergedLooks},
	} {
		if got := own.looksApart(census{members: make([]Peer, 5), states: c.states}, false); got != c.want {
			t.Errorf("%s: it leaves after %d looks, want %d", name, got, c.want)
		}
	}
}

func TestSomebodyLeavesIfNoMajorityIsLikeTheLeader(t *testing.T) {
	leader, stuck, skipped, former := State{9, 7, "leader"}, State{3, 7, "stuck"}, State{9, 7, "skipped"}, State{2, 5, "former"}
	led := func(states ...State) census { return census{states: states, leaders: states[:1]} }
	for name, c := range map[string]struct {
		census census
		own    State
		leaves bool
	}{
		"the leader of two that are stuck":     {led(leader, stuck, stuck), leader, true},
		"one of those two":                     {led(leader, stuck, stuck), stuck, false},
		"the leader of a majority":             {led(leader, leader, stuck), leader, false},
		"the leader of three that differ":      {led(leader, stuck, skipped), leader, false},
		"a follower of those":                  {led(leader, stuck, skipped), stuck, true},
		"the other, if the first cannot join":  {led(leader, State{}, skipped), skipped, true},
		"one that etcd needs while one's down": {census{states: []State{leader, skipped}, leaders: []State{leader}, silent: []string{"c"}}, skipped, false},
		"one beside a stalled former leader":   {led(former, stuck, skipped), skipped, false},
	} {
		c.census.members = make([]Peer, 3)
		if got := c.own.looksApart(c.census, c.own == leader); got > 0 != c.leaves {
			t.Errorf("%s leaves after %d looks", name, got)
		}
	}
}

func TestRemovedMembersThatStillAnswerDoNotCount(t *testing.T) {
	peers := []Peer{{"a", "a:1", ""}, {"b", "b:1", ""}, {"c", "c:1", ""}, {"gone", "gone:1", ""}, {"gone too", "gone:2", ""}}
	hasData := true
	e := NewEmbedded(EmbeddedConfig{Dir: t.TempDir(), Self: peers[0], Peers: peers, Ask: func(_ context.Context, name string) (Holding, error) {
		return Holding{Data: hasData && len(name) == 1, Record: cluster.Record{Version: 1, Removed: []string{"gone", "gone too"}}}, nil
	}}, New(t.Context(), Config{}))
	if e.survey(t.Context()).mostHaveLostData() {
		t.Error("two of three are no majority")
	}
	hasData = false
	var config embed.Config
	if err := e.enter(t.Context(), &config); err != nil || config.InitialCluster != "a=https://a:1,b=https://b:1,c=https://c:1" {
		t.Errorf("etcd is founded with %s (error: %v)", config.InitialCluster, err)
	}
}
