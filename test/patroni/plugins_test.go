package patroni

import (
	"net/http"
	"testing"

	"holdfast/internal/tools/peers"
	"holdfast/internal/tools/testkit"
)

func TestNoConsumerBeginsBeforeItsSlotIsJudged(t *testing.T) {
	const (
		consume = "select (count(*) >= 0)::text from pg_logical_slot_peek_changes('feed', null, null)"
		plugins = "select current_setting('output_plugin_libraries')"
		refused = "42501"
	)
	r := startWith(t, peers.Object{"wal_level": "logical"})
	old := r.primary()
	for _, m := range r.patroni.Members {
		r.run(testkit.Connect(t, m.URL.String()), `alter system set output_plugin_libraries = test_decoding, 'it''s, "odd"'`)
	}
	testkit.Must(t, r.rest(old, http.MethodPatch, "/config", `{"slots": {"feed": {"database": "postgres", "plugin": "test_decoding"}}, "synchronous_node_count": 2}`))
	for _, m := range r.patroni.Members {
		if r.awaitAnswer(m, slots, "feed"); m != old {
			r.awaitAnswer(m, "select (("+plugins+") ~ '^holdfast')::text", "true")
		}
	}
	epoch := r.awaitBothSynchronous(old)
	r.awaitAnswer(old, consume, "true")
	for _, m := range r.patroni.Members {
		r.processes[m.Name].Kill()
	}
	next := r.switchOver(old)
	r.awaitAnswer(next, consume, refused)
	for _, m := range r.patroni.Members {
		r.launch(m.Name)
	}
	r.awaitEpochAfter(epoch)
	r.awaitAnswer(next, consume, "true")
	r.awaitAnswer(next, plugins, `test_decoding, "it's, ""odd"""`)

	// What a primary logs after a start is no more than its own, until a standby follows it.
	r.awaitBothSynchronous(next) // a server that is just being started would escape the kill
	for _, m := range r.patroni.Members {
		if m != next {
			m.Kill()
		}
	}
	testkit.Eventually(t, "a restart", func() error { return r.rest(next, http.MethodPost, "/restart", "{}") })
	r.awaitAnswer(next, consume, refused)
}
