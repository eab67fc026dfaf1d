package relay

import (
	"bytes"
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
)

// newListener also returns its hub's server.
func (w *simulation) newListener() (simpleClient, *server) {
	c := w.newClient()
	w.want("listen", c.query("listen a"), "")
	return c, w.serverOf(simpleClient{s: c.s.r.hubFor(c.s).session})
}

// repliesWithin sends a Query, and returns what has come after some time.
func (c simpleClient) repliesWithin(limit time.Duration, text string) string {
	c.s.Receive(encode(&pgproto3.Query{String: text}))
	c.w.wait(limit)
	return c.link.answers()
}

func TestAHoldersRequestEndsOnlyWithASignOfLife(t *testing.T) {
	for name, request := range map[string][]byte{
		"an empty query":    encode(&pgproto3.Query{}),
		"a Sync":            encode(&pgproto3.Sync{}),
		"an empty portal":   encode(&pgproto3.Parse{}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{}),
		"a Close":           encode(&pgproto3.Close{ObjectType: 'S', Name: "s"}, &pgproto3.Sync{}),
		"BEGIN":             encode(&pgproto3.Query{String: "begin"}),
		"an empty block":    encode(&pgproto3.Query{String: "begin; commit"}),
		"a lone DEALLOCATE": encode(&pgproto3.Query{String: "deallocate all"}),
	} {
		for _, lives := range []bool{true, false} {
			w := newSimulation(t, 1, 4)
			c := w.newClient()
			w.want("the pin", c.query("load 'locker'"), "")
			c.s.setPin(session.AdvisoryLocks)
			b := c.s.backend
			b.link.Pause()
			c.s.Receive(request)
			w.wait(time.Second)
			w.want(name+" has ended while the backend is silent", strings.Contains(c.link.answers(), "Z"), false)
			want := "Z"
			if b.link.Resume(); !lives {
				w.cut(w.serverOf(c))
				want = "E08006"
			}
			w.wait(time.Second)
			w.want(name+" ends with "+want, strings.HasSuffix(c.link.answers(), want), true)
		}
	}
}

func TestAListenersRequestWaitsForNotificationsThatAreHeld(t *testing.T) {
	w := newAsyncSimulation(t)
	w.view.Share = 4
	w.relay.SetView(w.view)
	c, hub := w.newListener()
	c.s.Receive(encode(&pgproto3.Query{}))
	// Its proof comes later than that of the round trip's reply.
	hub.backend.r.notifying = append(hub.backend.r.notifying, hub.backend)
	hub.backend.notifications.Add(encodeNotification("a"), w.relay.frontier.Ticket()+1<<20)
	w.wait(time.Second)
	w.want("before the proof", c.link.answers(), "I")
	held := opened(reflect.ValueOf(&hub.backend.notifications).Elem().FieldByName("queue")).Addr().MethodByName("Front").Call(nil)[0]
	opened(held.Elem().FieldByName("ticket")).Set(reflect.ValueOf(w.relay.frontier.Ticket()))
	w.wait(time.Second)
	w.want("afterwards", c.link.answers(), "AZ")
}

func encodeNotification(channel string) []byte {
	msg, _ := (&pgproto3.NotificationResponse{Channel: channel}).Encode(nil)
	return msg
}

func TestAListenersRequestFailsIfItsNotificationsAreLostUnlessItHasCommitted(t *testing.T) {
	for text, want := range map[string]string{"": "IE08006", insertRow: "CZE08006"} {
		w := newSimulation(t, 1, 4)
		c, hub := w.newListener()
		hub.backend.pause()
		early := c.repliesWithin(time.Second, text)
		w.want("it has ended early", strings.Contains(early, "Z"), false)
		w.cut(hub)
		w.wait(time.Second)
		w.want("its replies", early+c.link.answers(), want)
	}
}

func TestAListenersRequestDoesNotSucceedWithoutAPrimary(t *testing.T) {
	w := newSimulation(t, 1, 4)
	c, _ := w.newListener()
	w.crash()
	w.want("the replies", c.repliesWithin(w.relay.cfg.Hold, ""), "IE08006")
}

func TestAListenerHasItsNotificationsDuringADrain(t *testing.T) {
	w := newSimulation(t, 1, 4)
	c, hub := w.newListener()
	w.view.Draining = true
	w.relay.SetView(w.view)
	hub.backend.pause()
	hub.notify("a")
	w.want("while the hub is late", c.repliesWithin(time.Second, ""), "I")
	hub.backend.resume()
	w.wait(time.Second)
	w.want("afterwards", c.link.answers(), "AZ")
}

func TestAFirstListenCountsFromItsCommit(t *testing.T) {
	w := newSimulation(t, 1, 4)
	_, hub := w.newListener()
	c := w.newClient()
	w.want("the block", c.query("begin; listen b"), "")
	hub.notify("b")
	w.wait(time.Second)
	hub.backend.pause()
	hub.notify("b")
	replies := c.repliesWithin(100*time.Millisecond, "commit")
	hub.backend.resume()
	w.wait(time.Second)
	w.want("the replies", replies+c.link.answers(), "CZ")
	hub.notify("b")
	w.wait(time.Second)
	w.want("a later notification", c.link.answers(), "A")
}

func TestAHubsPositionWaitsForTheSignalsOfEarlierCommits(t *testing.T) {
	w := newSimulation(t, 1, 4)
	w.signalsLate = errors.New("a commit is removing files")
	_, hub := w.newListener()
	postgres, err := effects.NewAnalyzer(bytes.Replace(testCatalog, []byte(`"UTF8":true`), []byte(`"Builtins":"some","UTF8":true`), 1))
	if err != nil {
		t.Fatal(err)
	}
	hub.backend.class.db.StandIn(postgres) // the built-in database is not pinged
	hub.notify("a")
	w.wait(time.Second)
	w.want("its position before them", hub.backend.life.UpTo(), control.LSN(0))
	w.signalsLate = nil
	w.wait(time.Second)
	w.want("afterwards", hub.backend.life.UpTo(), control.LSN(1))
}

func TestAHubCountsAgainstNoQuota(t *testing.T) {
	w := newSimulation(t, 1, 16)
	one := pool.Rule{User: "u", Quota: pool.Quota{Most: 0.01, Weight: 1}}
	w.setQuotas(one)
	c, other := w.newClient(), w.newClient()
	for _, listen := range []string{"listen a", "unlisten a"} {
		for _, text := range []string{"begin", insertRow, listen, "commit", "begin", insertRow} {
			w.want(text, strings.HasSuffix(c.repliesWithin(time.Second, text), "CZ"), true)
			w.setQuotas(one)
		}
		w.want("another session's write", other.repliesWithin(time.Second, insertRow), "")
		w.want("commit", c.repliesWithin(time.Second, "commit"), "CZ")
		w.want("that write then", other.link.answers(), "CZ")
	}
}

func TestAListenersBlockThatOnlyReadDoesNotSucceedWithoutItsNotifications(t *testing.T) {
	w := newSimulation(t, 1, 4)
	c, hub := w.newListener()
	w.want("the block", c.query("begin;"+readCount), "")
	hub.backend.pause()
	early := c.repliesWithin(time.Second, "commit")
	w.cut(hub)
	w.wait(time.Second)
	w.want("its replies", early+c.link.answers(), "CE08006")
}

func TestAListenerDoesNotCommitOnceItsNotificationsAreLost(t *testing.T) {
	for _, commit := range [][]byte{simpleQuery("commit"), runs("commit")} {
		w := newSimulation(t, 1, 4)
		c, hub := w.newListener()
		w.want("the block", c.query("begin;"+insertRow), "")
		w.down = true
		w.cut(hub)
		c.s.Receive(commit)
		w.wait(200 * time.Millisecond)
		w.down = false
		w.wait(2 * time.Second)
		replies := c.link.answers()
		w.want(replies+" is only the session's end", strings.TrimLeft(replies, "12"), "E08006")
		w.want("rows", len(w.rows), 0)
	}
}

func TestAListenersRequestDoesNotSucceedAcrossAWorkersDeath(t *testing.T) {
	for _, scene := range []struct{ before, request string }{
		{"", ""}, {"", readCount}, {"begin", "commit"}, {"begin;" + readCount, "commit"}, {"begin;" + readCount, "rollback"}, {"begin;" + insertRow, "rollback"},
	} {
		for _, request := range [][]byte{simpleQuery(scene.request), runs(scene.request)} {
			for steps := range 40 {
				w := newSimulation(t, 1, 4)
				listener, hub := w.newListener()
				c := listener.keep()
				w.want("the block", c.query(scene.before), "")
				hub.backend.pause()
				c.s.Receive(request)
				left := steps
				w.playUntil(func() bool { left--; return left < 0 || c.s.w.wait == flow.ForNews })
				c.checkpoint()
				c.inherit()
				w.wait(2 * time.Second)
				if replies := c.link.answers(); !strings.HasSuffix(replies, "E08006") || strings.Contains(replies, "Z") && strings.Count(replies, "E") == 1 {
					t.Errorf("after %q, %q got %s when its worker died after %d steps", scene.before, request, replies, steps)
				}
			}
		}
	}
}

func TestAnotherDoomDoesNotHideLostNotifications(t *testing.T) {
	w := newSimulation(t, 1, 4)
	c, hub := w.newListener()
	hub.backend.pause()
	early := c.repliesWithin(time.Second, "")
	c.s.missNotifications()
	c.s.doom.Seal(failure.Shutdown)
	c.s.wake()
	w.want("its replies", early+c.link.answers(), "IE57P01")
}
