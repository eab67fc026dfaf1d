package control_test

import (
	"fmt"
	"strconv"
	"sync"
	"testing"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/tools/testkit"
)

// BenchmarkFrontier times a request and its reply while every proxy asks back to
// back, on a primary with two standbys and 400 idle backends.
func BenchmarkFrontier(b *testing.B) {
	h := startSolo(b, 18, 400, "max_connections=450")
	h.pg.StartStandby(b, "db2", "max_connections=450")
	h.pg.StartStandby(b, "db3", "max_connections=450")
	for range 400 {
		h.backend(b)
	}
	for _, proxies := range []int{1, 12} {
		var conns []*frontierConn
		for range proxies {
			conns = append(conns, startStandIn(b, h.cfg, "p").dialFrontier(b))
		}
		b.Run("proxies="+strconv.Itoa(proxies), func(b *testing.B) {
			var askers sync.WaitGroup
			for _, conn := range conns {
				askers.Go(func() {
					for range b.N {
						if f, err := conn.try(); err != nil || f.Lease == 0 {
							b.Errorf("the frontier is %+v, %v", f, err)
							return
						}
					}
				})
			}
			askers.Wait()
		})
	}

	conn := h.backend(b)
	for _, source := range [][2]string{{"pg_stat_get_wal_senders()", "pid"}, {"pg_stat_replication", "application_name"}} {
		b.Run("query="+source[0], func(b *testing.B) {
			for b.Loop() {
				conn.run(b, "select pg_current_wal_flush_lsn(), "+source[1]+", flush_lsn, replay_lsn from "+source[0]+" where $1", true)
			}
		})
	}
}

// BenchmarkResolve times the verdicts on many doubts at once, from an earlier
// epoch, when the log to search holds that many marked commits.
func BenchmarkResolve(b *testing.B) {
	for _, version := range testkit.Versions {
		h := startSolo(b, version, 400, "wal_keep_size=1GB")
		conn := h.backend(b)
		conn.run(b, "create table t (id bigserial primary key, filler text)")
		for _, commits := range []int{400, 3000, 60_000} {
			h.change(func() { h.state.Epoch++ })
			p := startStandIn(b, h.cfg, "p")
			from := p.dialFrontier(b).ask(b)
			conn.run(b, fmt.Sprintf(`do $$ begin for i in 1..%d loop
				insert into t (filler) values (repeat('x', 100));
				perform pg_logical_emit_message(true, 'holdfast', concat('token-of-commit-', %d, '-', i, ' ', pg_current_xact_id()));
				commit; end loop; end $$`, commits, commits))
			doubts := make([]control.Doubt, 5000)
			for i := range doubts {
				doubts[i] = conn.doubt(fmt.Sprintf("token-of-commit-%d-%d", commits, commits-200+i), from)
				doubts[i].Backend.Node = "dead"
			}
			written := p.dialFrontier(b).ask(b).Fresh - from.Safe
			for _, n := range []int{1, 400, 5000} {
				b.Run(fmt.Sprintf("pg%d/commits=%d/doubts=%d", version, commits, n), func(b *testing.B) {
					for b.Loop() {
						for i, v := range resolveAll(b, p, doubts[:n]) {
							if v.Committed != (i <= 200) {
								b.Fatalf("doubt %d got %+v", i, v)
							}
						}
					}
					b.ReportMetric(float64(written)/1024, "KiB-log")
				})
			}
			p.stop()
		}
	}
}

// BenchmarkShareMove times a surge: from one proxy's wanting 300 of the 400
// connections to its having them, when eleven others must each give some up.
func BenchmarkShareMove(b *testing.B) {
	h := startSolo(b, 18, 400)
	var proxies []*standIn
	for range 12 {
		proxies = append(proxies, startStandIn(b, h.cfg, "p"))
	}
	for _, p := range proxies {
		p.await(b, "the budget is dealt", func(v control.View) bool { return v.Share >= 33 })
	}
	for i := 0; b.Loop(); i++ {
		p := proxies[i%len(proxies)]
		p.update(func(u *control.Usage) { u.Wanted = 300 })
		p.await(b, "the share comes", func(v control.View) bool { return v.Share >= 300 })
		b.StopTimer()
		p.update(func(u *control.Usage) { u.Wanted = 0 })
		time.Sleep(400 * time.Millisecond) // until its demand has faded
		b.StartTimer()
	}
}

// BenchmarkNewEpoch times the news of an epoch, from the agent to the proxy.
func BenchmarkNewEpoch(b *testing.B) {
	h := startSolo(b, 18, 400)
	p := startStandIn(b, h.cfg, "p")
	for next := uint64(epoch + 1); b.Loop(); next++ {
		h.change(func() { h.state.Epoch = next })
		p.await(b, "the epoch comes", func(v control.View) bool { return v.Epoch == next })
	}
}

// BenchmarkRole times a login's lookup, alone and in a storm.
func BenchmarkRole(b *testing.B) {
	p := startStandIn(b, startSolo(b, 18, 400).cfg, "p")
	for _, callers := range []int{1, 1000} {
		b.Run("callers="+strconv.Itoa(callers), func(b *testing.B) {
			var storm sync.WaitGroup
			for range callers {
				storm.Go(func() {
					for range b.N / callers {
						if r, err := p.Role(b.Context(), "postgres", "app"); err != nil || !r.Exists {
							b.Errorf("the role is %+v, %v", r, err)
						}
					}
				})
			}
			storm.Wait()
		})
	}
}
