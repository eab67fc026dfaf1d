package admin

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/oversight"
	"holdfast/internal/shared/commitmode"
	"holdfast/internal/shared/control"
)

const metricPrefix = "holdfast_"

// The errors that a failover can cause. Their series exist from the start, so
// that the first one shows as an increase.
const (
	codeSessionLost = "08006"
	codeUnknown     = "08007"
	codeRetry       = "40001"
	codeNoBackend   = "53300"
	codeNoPrimary   = "57P03"
)

type emit = func(value float64, labels ...string)

// metric is a family of series that is read from a T. It is a counter if its
// name ends in _total, and otherwise a gauge.
type metric[T any] struct {
	name, labels, help string
	read               func(*T, emit)
}

func single[T any, N ~int | ~uint64 | ~float64](name, help string, read func(*T) N) metric[T] {
	return metric[T]{name, "", help, func(t *T, e emit) { e(float64(read(t))) }}
}

func flag(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

type snapshot = oversight.Snapshot

func perPool(name, help string, read func(poolRow) float64) metric[snapshot] {
	return metric[snapshot]{name, "database user", help, func(s *snapshot, e emit) {
		for _, p := range pools(s) {
			e(read(p), p.Database, p.User)
		}
	}}
}

func perAccount(name, help string, read func(oversight.Usage) float64) metric[snapshot] {
	return metric[snapshot]{name, "database user", help, func(s *snapshot, e emit) {
		for of, u := range s.Counters.Accounts.All {
			e(read(u), of.Database, of.User)
		}
	}}
}

var proxyMetrics = []metric[snapshot]{
	single("serving", "1 while the proxy has a primary with a live lease.", func(s *snapshot) float64 { return flag(s.Serving) }),
	single("draining", "1 once the proxy is shutting down.", func(s *snapshot) float64 { return flag(s.Closing) }),
	single("paused", "1 while any database is paused.", func(s *snapshot) float64 { return flag(len(s.Paused) > 0) }),
	single("epoch", "The newest epoch that the proxy knows. Each change of primary raises it.", func(s *snapshot) uint64 { return s.View.Epoch }),
	single("share", "Server connections that the proxy may hold.", func(s *snapshot) int { return s.View.Share }),
	single("pinned_sessions", "Sessions that keep a server connection to themselves.", func(s *snapshot) int { return s.Pinned }),
	single("journal_bytes", "Memory held for replay.", func(s *snapshot) int { return s.JournalBytes }),
	perPool("clients", "Connected clients.", func(p poolRow) float64 { return float64(p.ClientsActive + p.Waiting) }),
	perPool("clients_waiting", "Clients that wait for a server connection, a primary or the end of a pause.", func(p poolRow) float64 { return float64(p.Waiting) }),
	perPool("longest_wait_seconds", "How long the oldest of those has waited.", func(p poolRow) float64 { return p.LongestWait.Seconds() }),
	{"server_connections", "node state", "Connections to servers.", func(s *snapshot, e emit) {
		counts := map[[2]string]float64{}
		for _, b := range s.Backends {
			counts[[2]string{b.Node, b.State}]++
		}
		for labels, n := range counts {
			e(n, labels[:]...)
		}
	}},

	single("logins_total", "Sessions started.", func(s *snapshot) uint64 { return s.Counters.Logins }),
	single("requests_total", "Requests answered, each up to its ReadyForQuery.", func(s *snapshot) uint64 { return s.Counters.Requests }),
	perAccount("user_requests_total", "Requests answered, by database and user.", func(u oversight.Usage) float64 { return float64(u.Requests) }),
	perAccount("user_request_seconds_total", "The time that they took, waits included.", func(u oversight.Usage) float64 { return u.Took.Seconds() }),
	single("transactions_total", "Transactions ended, reads included.", func(s *snapshot) uint64 { return s.Counters.Transactions }),
	{"reads_total", "served_by", "Transactions proven to be reads.", func(s *snapshot, e emit) {
		e(float64(s.Counters.PrimaryReads), "primary")
		e(float64(s.Counters.ReplicaReads), "replica")
	}},
	single("block_reads_total", "Reads within transaction blocks that replicas have answered.", func(s *snapshot) uint64 { return s.Counters.BlockReads }),
	single("reads_in_zone_total", "Reads served by a node in the proxy's zone.", func(s *snapshot) uint64 { return s.Counters.ZoneReads }),
	single("reads_stacked_total", "Reads sent behind another on one server connection.", func(s *snapshot) uint64 { return s.Counters.Stacked }),
	single("commits_followed_total", "Transactions sent behind another session's commit on one server connection.", func(s *snapshot) uint64 { return s.Counters.Followed }),
	single("commits_async_total", "Commits that freed their server connection without waiting for the standbys.", func(s *snapshot) uint64 { return s.Counters.AsyncCommits }),
	single("writes_stacked_total", "Writes sent behind another session's on one server connection.", func(s *snapshot) uint64 { return s.Counters.StackedWrites }),
	single("lock_waiters_displaced_total", "Statements cancelled and queued again because they waited for a lock while others had no backend.", func(s *snapshot) uint64 { return s.Counters.Displaced }),
	single("writes_moved_total", "Writes run again alone because they were slow with others behind them, or the server refused one of their settings.", func(s *snapshot) uint64 { return s.Counters.OverranWrites }),
	single("replies_held_total", "Replies of the primary that waited in the proxy for the standbys.", func(s *snapshot) uint64 { return s.Counters.Held }),
	single("reads_moved_total", "Stacked reads moved because the one ahead was slow.", func(s *snapshot) uint64 { return s.Counters.Evicted }),
	single("reads_too_early_total", "Reads run again because their replica had not yet replayed enough.", func(s *snapshot) uint64 { return s.Counters.TooEarly }),
	single("reads_rerun_total", "Reads run again on the primary after a replica could not serve them.", func(s *snapshot) uint64 { return s.Counters.Reruns }),
	single("wait_seconds_total", "Time that clients spent in the queue for a server connection.", func(s *snapshot) float64 { return s.Counters.Waited.Seconds() }),
	single("received_bytes_total", "Bytes from clients.", func(s *snapshot) uint64 { return s.Counters.BytesIn }),
	single("sent_bytes_total", "Bytes to clients.", func(s *snapshot) uint64 { return s.Counters.BytesOut }),
	single("settings_applied_total", "Settings sent to a server connection that changed hands.", func(s *snapshot) uint64 { return s.Counters.SettingsApplied }),
	{"agent_requests_total", "kind", "Requests to agents: for the frontier, for a standby's word that the epoch stands, for a server's load, and other calls.", func(s *snapshot, e emit) {
		e(float64(s.Counters.FrontierRequests), "frontier")
		e(float64(s.Counters.Rounds), "round")
		e(float64(s.Counters.Measures), "load")
		e(float64(s.Counters.AgentCalls), "call")
	}},
	single("agent_heartbeats_total", "Requests for the frontier that only renewed the lease.", func(s *snapshot) uint64 { return s.Counters.Heartbeats }),
	single("agent_repeats_total", "Requests for the frontier that only asked again, while a statement waited for the standbys.", func(s *snapshot) uint64 { return s.Counters.Repeats }),
	single("cancels_total", "Cancel requests for this proxy's sessions.", func(s *snapshot) uint64 { return s.Counters.Cancels }),
	single("notifications_total", "Notifications received for listeners.", func(s *snapshot) uint64 { return s.Counters.Notifications }),
	single("server_connections_opened_total", "Server connections opened.", func(s *snapshot) uint64 { return s.Counters.BackendsOpened }),
	single("successor_statements_planned_total", "Statements that idle server connections of the successor have planned, to fill their caches.", func(s *snapshot) uint64 { return s.Counters.Samples }),
	single("server_connections_lost_total", "Server connections that broke, or were given up at a failover.", func(s *snapshot) uint64 { return s.Counters.BackendsLost }),
	single("replays_total", "Replays begun.", func(s *snapshot) uint64 { return s.Counters.Replays }),
	single("replays_diverged_total", "Replays that gave different results, and so 40001.", func(s *snapshot) uint64 { return s.Counters.Diverged }),
	single("advisory_locks_retaken_total", "Times that a session has kept its advisory locks across a change of primary.", func(s *snapshot) uint64 { return s.Counters.LocksRetaken }),
	single("listeners_resumed_total", "Times that the listeners of a database have gone on across a change of primary.", func(s *snapshot) uint64 { return s.Counters.ListenedAgain }),
	single("replays_late_total", "Replays that had not caught up when other work was let in, and so got 40001.", func(s *snapshot) uint64 { return s.Counters.LateReplays }),
	single("server_connections_scrubbed_total", "Times that a server connection was reset for a session, after another's code.", func(s *snapshot) uint64 { return s.Counters.Scrubs }),
	single("schema_stirs_total", "Times that a server connection had heard of a change to a relation or function, so that statements waited for the agent.", func(s *snapshot) uint64 { return s.Counters.Invalidations }),
	single("unset_moves_total", "Moves to a server connection that has never had some custom setting.", func(s *snapshot) uint64 { return s.Counters.UnsetMoves }),
	single("server_connections_replaced_total", "Server connections opened or closed for what a server connection cannot forget.", func(s *snapshot) uint64 { return s.Counters.Replaced }),
	single("internal_errors_total", "Sessions ended by a fault in the proxy.", func(s *snapshot) uint64 { return s.Counters.Panics }),
	single("transactions_rescued_total", "Transactions that a replay carried to their end.", func(s *snapshot) uint64 { return s.Counters.Rescued }),
	single("transactions_unreplayable_total", "Transactions that a replay could not, or probably would not, have carried over.", func(s *snapshot) uint64 { return s.EverUnreplayable }),
	single("journal_overflows_total", "Transactions that outgrew the journal.", func(s *snapshot) uint64 { return s.Counters.JournalOverflows }),
	{"commits_in_doubt_total", "verdict", "Commits whose connection broke before the answer.", func(s *snapshot, e emit) {
		e(float64(s.Counters.DoubtCommitted), "committed")
		e(float64(s.Counters.DoubtAborted), "not_committed")
		e(float64(s.Counters.DoubtUnknown), "unknown")
	}},
	{"errors_total", "sqlstate", "Errors that the proxy itself raised.", func(s *snapshot, e emit) {
		counts := map[string]uint64{codeSessionLost: 0, codeUnknown: 0, codeRetry: 0, codeNoBackend: 0, codeNoPrimary: 0}
		maps.Copy(counts, s.Counters.Errors)
		for _, code := range slices.Sorted(maps.Keys(counts)) {
			e(float64(counts[code]), code)
		}
	}},
	{"failures_total", "sqlstate cause", "Each 40001, 08007 and ended session that the proxy caused.", func(s *snapshot, e emit) {
		byLabels := func(a, b failure.Kind) int {
			return cmp.Or(cmp.Compare(a.Code, b.Code), cmp.Compare(a.Cause, b.Cause))
		}
		for _, f := range slices.SortedFunc(maps.Keys(s.Counters.Failures), byLabels) {
			e(float64(s.Counters.Failures[f]), f.Code, string(f.Cause))
		}
	}},
}

func perNode(name, help string, read func(*control.Status, control.NodeStatus) float64) metric[control.Status] {
	return metric[control.Status]{name, "node", help, func(s *control.Status, e emit) {
		for _, n := range s.Nodes {
			e(read(s, n), n.Name)
		}
	}}
}

var clusterMetrics = []metric[control.Status]{
	single("cluster_budget", "Server connections that the whole fleet may hold.", func(s *control.Status) int { return s.Budget }),
	single("cluster_quorum", "Standbys that a commit waits for.", func(s *control.Status) int { return s.Quorum }),
	single("cluster_async_commits", "1 while the proxies wait for the standbys in the server's place.", func(s *control.Status) int { return int(flag(s.Commits.Mode == commitmode.Async)) }),
	single("cluster_async_switches_total", "Times that the primary's agent has turned that on, in this epoch.", func(s *control.Status) uint64 { return s.Commits.Switches }),
	single("cluster_proxies", "Proxies that hold a share of the budget.", func(s *control.Status) int { return len(s.Proxies) }),
	perNode("node_primary", "1 for the primary.", func(s *control.Status, n control.NodeStatus) float64 { return flag(n.Name == s.Primary) }),
	perNode("node_streaming", "1 for a standby that streams from the primary.", func(s *control.Status, n control.NodeStatus) float64 { return flag(n.Streaming && n.Name != s.Primary) }),
	perNode("node_readable", "1 for a standby that may serve reads.", func(s *control.Status, n control.NodeStatus) float64 { return flag(n.Readable && n.Name != s.Primary) }),
	{"node_promotable", "node", "1 for a standby that has passed its agent's check of what a promotion needs.", func(s *control.Status, e emit) {
		for _, n := range s.Nodes {
			if n.Promotable != nil && !s.IsFar(n) { // which is no help to a failover
				e(flag(*n.Promotable), n.Name)
			}
		}
	}},
	{"node_promotion_obstacle", "node role reason", "1 for each node that could not be promoted, with the reason.", func(s *control.Status, e emit) {
		for _, n := range s.Nodes {
			if n.Obstacle != "" {
				e(1, n.Name, n.Role, n.Obstacle)
			}
		}
	}},
	perNode("node_lag_bytes", "WAL that a streaming standby has yet to replay.", func(_ *control.Status, n control.NodeStatus) float64 { return float64(n.LagBytes) }),
	{"node_far", "node", "1 for each node of the far region.", func(s *control.Status, e emit) {
		for _, n := range s.Nodes {
			if s.IsFar(n) {
				e(1, n.Name)
			}
		}
	}},
	regionLag("region_lag_seconds", "How long ago the far region last had every commit.", func(l *control.RegionLag) float64 { return l.Seconds }),
	regionLag("region_lag_bytes", "WAL that no node of the far region has flushed.", func(l *control.RegionLag) float64 { return float64(l.Bytes) }),
}

func regionLag(name, help string, value func(*control.RegionLag) float64) metric[control.Status] {
	return metric[control.Status]{name, "region", help, func(s *control.Status, e emit) {
		if s.Regions != nil && s.Regions.Lag != nil {
			e(value(s.Regions.Lag), s.Regions.Far)
		}
	}}
}

func newLoginFailures() *prometheus.CounterVec {
	return prometheus.NewCounterVec(prometheus.CounterOpts{Name: metricPrefix + "login_failures_total", Help: "Logins refused."}, []string{"sqlstate"})
}

func (a *Admin) registry() *prometheus.Registry {
	r := prometheus.NewRegistry()
	r.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		a.loginFailures, collector{a},
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: metricPrefix + "build_info", Help: "Always 1.", ConstLabels: prometheus.Labels{"version": a.version, "name": a.name},
		}, func() float64 { return 1 }))
	return r
}

// collector describes nothing in advance, so that registering it asks nothing of the proxy.
type collector struct{ *Admin }

func (collector) Describe(chan<- *prometheus.Desc) {}

// Collect fails the scrape if the relay does not answer, but only leaves out
// the cluster's series if no agent does.
func (a collector) Collect(out chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), answerLimit)
	defer cancel()
	s, err := a.snapshot(ctx)
	if err != nil {
		out <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	send(out, proxyMetrics, &s)
	out <- latency(&s.Counters.Latency)
	if status, known := a.cluster.get(); known {
		send(out, clusterMetrics, &status)
	}
	send(out, fileMetrics, new(a.proxy.Files()))
	if !s.Serving {
		return
	}
	if retention, err := a.proxy.Retention(ctx); err == nil {
		send(out, retentionMetrics, &retention)
	}
}

const latencyName = metricPrefix + "request_duration_seconds"

var latencyDesc = prometheus.NewDesc(latencyName, "From a request's first message to its ReadyForQuery, waits included.", nil, nil)

func latency(h *oversight.Histogram) prometheus.Metric {
	var count uint64
	buckets := map[float64]uint64{}
	for i, n := range h.Buckets {
		if count += n; i < len(h.Buckets)-1 {
			buckets[(oversight.FirstBucket << i).Seconds()] = count
		}
	}
	return prometheus.MustNewConstHistogram(latencyDesc, count, h.Sum.Seconds(), buckets)
}

func send[T any](out chan<- prometheus.Metric, metrics []metric[T], source *T) {
	for _, m := range metrics {
		desc, kind := prometheus.NewDesc(metricPrefix+m.name, m.help, strings.Fields(m.labels), nil), prometheus.GaugeValue
		if strings.HasSuffix(m.name, "_total") {
			kind = prometheus.CounterValue
		}
		m.read(source, func(value float64, labels ...string) {
			// A name that is not UTF-8 cannot be a label, and its series is left out.
			if series, err := prometheus.NewConstMetric(desc, kind, value, labels...); err == nil {
				out <- series
			}
		})
	}
}
