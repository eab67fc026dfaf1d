package admin

import (
	"context"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/httplimit"
)

const (
	answerLimit = 2 * time.Second // for the relay's goroutine
	// readyPatience keeps a proxy ready through a failover. Every proxy loses
	// the primary at once, and a balancer must not take them all out.
	readyPatience = 10 * time.Second
	// mostConnections is well within the descriptors that a proxy keeps from its clients.
	mostConnections = 48
)

//go:embed page
var page embed.FS

// ServeHTTPOn serves the status page, the metrics and the health checks until ctx ends.
// If l is closed first, the requests that have begun are still answered.
func (a *Admin) ServeHTTPOn(ctx context.Context, l net.Listener) error {
	files, err := fs.Sub(page, "page")
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	mux.Handle("GET /metrics", promhttp.HandlerFor(a.registry(), promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /status.json", a.withSnapshot(a.serveStatus))
	mux.HandleFunc("GET /healthz", a.withSnapshot(func(w http.ResponseWriter, _ *snapshot) { fmt.Fprintln(w, "ok") }))
	mux.HandleFunc("GET /readyz", a.withSnapshot(a.serveReady))
	mux.HandleFunc("GET /debug/pprof/{name...}", serveProfile)
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Security-Policy", "default-src 'self'")
			w.Header().Set("X-Content-Type-Options", "nosniff")
			w.Header().Set("Cache-Control", "no-store")
			mux.ServeHTTP(w, r)
		}),
		ReadTimeout: 10 * time.Second, WriteTimeout: 30 * time.Second, IdleTimeout: 2 * time.Minute,
		ConnState: httplimit.Newest(mostConnections, http.StateNew, http.StateActive, http.StateIdle),
		ErrorLog:  slog.NewLogLogger(a.log.Handler(), slog.LevelWarn),
	}
	go a.keepHistory(ctx)
	defer context.AfterFunc(ctx, func() { server.Close() })()
	err = server.Serve(l)
	server.SetKeepAlivesEnabled(false)
	if errors.Is(err, http.ErrServerClosed) || errors.Is(err, net.ErrClosed) {
		return nil
	}
	return err
}

func (a *Admin) withSnapshot(serve func(http.ResponseWriter, *snapshot)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), answerLimit)
		defer cancel()
		s, err := a.snapshot(ctx)
		if err != nil {
			http.Error(w, "the event loop does not answer", http.StatusServiceUnavailable)
			return
		}
		serve(w, &s)
	}
}

func (a *Admin) serveReady(w http.ResponseWriter, s *snapshot) {
	a.mu.Lock()
	ready := !s.Closing && (s.Serving || time.Since(a.history.served) <= readyPatience)
	if ready {
		a.ready = time.Now()
	}
	a.mu.Unlock()
	if !ready {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	fmt.Fprintln(w, state(s))
}

// LastReady returns when anybody was last told to send connections here, or the zero time.
func (a *Admin) LastReady() time.Time {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.ready
}

// serveProfile answers only this machine, since profiling slows the proxy.
func serveProfile(w http.ResponseWriter, r *http.Request) {
	switch peer, _ := netip.ParseAddrPort(r.RemoteAddr); {
	case !peer.Addr().IsLoopback():
		http.Error(w, "profiles are served only to loopback addresses", http.StatusForbidden)
	case r.PathValue("name") == "profile":
		pprof.Profile(w, r)
	case r.PathValue("name") == "trace":
		pprof.Trace(w, r)
	default:
		pprof.Index(w, r)
	}
}

// status is what the page draws.
type status struct {
	Name         string         `json:"name"`
	Version      string         `json:"version"`
	State        string         `json:"state"`
	Totals       map[string]any `json:"totals"`
	Pools        []poolRow      `json:"pools"`
	Samples      []sample       `json:"samples"`
	Cluster      control.Status `json:"cluster"`
	ClusterKnown bool           `json:"cluster_known"`
}

func (a *Admin) serveStatus(w http.ResponseWriter, s *snapshot) {
	st := status{Name: a.name, Version: a.version, State: state(s), Pools: pools(s)}
	waiting, c := 0, &s.Counters
	for _, p := range st.Pools {
		waiting += p.Waiting
	}
	st.Totals = map[string]any{
		"clients": s.Sessions, "waiting": waiting, "servers": len(s.Backends), "share": s.View.Share, "pinned": s.Pinned,
		"rescued": c.Rescued, "settled": c.DoubtCommitted + c.DoubtAborted, "aborted": c.Errors[codeRetry],
		"refused": c.Errors[codeNoPrimary], "unknown": c.Errors[codeUnknown], "sessions_lost": c.Errors[codeSessionLost],
	}
	st.Cluster, st.ClusterKnown = a.cluster.get()
	a.mu.Lock()
	st.Samples = append([]sample{}, a.history.samples...)
	a.mu.Unlock()
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(st) // fails only if the browser has gone
}
