package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/peers"
)

// A target is what clients connect to: a running pooler, or the primary itself.
type target struct {
	url     *url.URL
	process *peers.Process // nil for the primary
	http    string         // the status address of a Holdfast proxy
	config  string         // a proxy's file
	site    *site          // behind it
}

func (t *target) dsn(sslmode string) string {
	u := *t.url
	u.RawQuery = "sslmode=" + sslmode
	return u.String()
}

// A contender knows how to start a target. n tells those of a fleet apart.
type contender struct {
	name  string
	start func(ctx context.Context, n int) (*target, error)
}

func (b *bench) direct() contender {
	return contender{"Direct", func(context.Context, int) (*target, error) { return &target{url: b.primary}, nil }}
}

func (b *bench) peer() contender {
	return contender{"PgBouncer", func(ctx context.Context, n int) (*target, error) { return b.startPgBouncer(ctx, b.primary, n) }}
}

func (b *bench) startPgBouncer(ctx context.Context, server *url.URL, n int) (*target, error) {
	cert, errCert := os.ReadFile(b.path("cert.pem"))
	key, errKey := os.ReadFile(b.path("key.pem"))
	if err := errors.Join(errCert, errKey); err != nil {
		return nil, err
	}
	p := peers.PgBouncer{
		Program: b.pgbouncer, Dir: b.path(fmt.Sprint("pgbouncer", n)), Port: b.port + poolerPort + n,
		Server: server, Backends: b.backends, Cert: string(cert), Key: string(key), Secret: b.verifier, Others: []*url.Userinfo{b.app},
	}
	if b.fleet {
		p.Backends /= fleetSize
	}
	process, err := p.Start(ctx)
	if err != nil {
		return nil, err
	}
	return &target{url: p.URL(), process: process}, nil
}

func (b *bench) ours() contender { return b.oursWith("Holdfast", "") }

func (b *bench) oursOnPrimary() contender {
	return b.oursWith("Holdfast, no replica reads", "proxy.replica_reads = false")
}

// oursWith is a proxy with some TOML laid over its configuration.
func (b *bench) oursWith(name, overlay string) contender {
	return contender{name, func(_ context.Context, n int) (*target, error) {
		f, err := config.Load(b.config)
		if err != nil {
			return nil, err
		}
		f.Proxy.Name, f.Proxy.TLS = fmt.Sprint("bench", n), config.ClientTLS{Cert: b.path("cert.pem"), Key: b.path("key.pem")}
		f.Proxy.Listen = fmt.Sprint("127.0.0.1:", b.port+poolerPort+n)
		f.Proxy.HTTP = fmt.Sprint("127.0.0.1:", b.port+poolerPort+fleetSize+n)
		f.Proxy.BackendTLS.Mode = "disable" // as for PgBouncer
		for _, text := range []string{b.proxyTOML, overlay} {
			if err := toml.NewDecoder(strings.NewReader(text)).DisallowUnknownFields().Decode(f); err != nil {
				return nil, fmt.Errorf("%s: %w", text, err)
			}
		}
		// In a file of its own, since an earlier release that is measured knows no key for it.
		credential, err := f.IssueCredential()
		if err != nil {
			return nil, err
		}
		if err := os.WriteFile(b.path(config.CredentialFile), []byte(credential.Reveal()), 0o600); err != nil {
			return nil, err
		}
		f.Proxy.Credential = ""
		text, err := withoutDefaults(f)
		if err != nil {
			return nil, err
		}
		path := b.path(f.Proxy.Name)
		if err := os.WriteFile(path+".toml", text, 0o600); err != nil {
			return nil, err
		}
		process, err := peers.Start(path+".log", b.binary, "proxy", "--config", path+".toml")
		if err != nil {
			return nil, err
		}
		return &target{url: at(b.primary, f.Proxy.Listen), process: process, http: f.Proxy.HTTP, config: path + ".toml"}, nil
	}}
}

// ready starts a target and waits until it answers.
func (b *bench) ready(ctx context.Context, c contender, n int) (*target, error) {
	t, err := c.start(ctx, n)
	if err != nil {
		return nil, err
	}
	if t.site = b.site; t.process == nil {
		return t, nil
	}
	err = t.process.Await(ctx, func(ctx context.Context) error { return execute(ctx, t.url, "select 1") })
	for _, pid := range t.pids() {
		if err == nil && b.poolerCPU != "" {
			// Go's runtime notices within a second, which the warm-up covers.
			err = command(ctx, "taskset", "-apc", b.poolerCPU, fmt.Sprint(pid))
		}
	}
	if err != nil {
		t.stop()
		return nil, err
	}
	return t, nil
}

// pids lists the pooler's processes.
func (t *target) pids() []int {
	if t.process == nil {
		return nil
	}
	if t.config == "" {
		return []int{t.process.PID()}
	}
	return local.ProxyPIDs(t.config)
}

func (t *target) stop() {
	if t.process != nil {
		t.process.Stop()
	}
	if t.config != "" {
		local.KillProxy(t.config) // a worker outlives a keeper that Stop has had to kill
	}
}

// side returns the row in which measure runs on a fresh target of the contender.
func (b *bench) side(c contender, measure func(context.Context, *target) ([]float64, error)) side {
	return side{c.name, func(ctx context.Context) ([]float64, error) {
		t, err := b.ready(ctx, c, 0)
		if err != nil {
			return nil, err
		}
		defer t.stop()
		return measure(ctx, t)
	}}
}

// profile saves a CPU profile of a proxy over one window, if that was asked for.
func (b *bench) profile(t *target) error {
	if b.profiles == "" || t.http == "" {
		return nil
	}
	response, err := http.Get(fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%.0f", t.http, max(1, b.window.Seconds())))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	name := strings.NewReplacer("/", "-", " ", "-", ",", "", "'", "", "(", "", ")", "", ":", "").Replace(b.running)
	return os.WriteFile(filepath.Join(b.profiles, name+".prof"), data, 0o644)
}

// each gives every contender a row with the same measure.
func (b *bench) each(measure func(context.Context, *target) ([]float64, error), contenders ...contender) []side {
	var sides []side
	for _, c := range contenders {
		sides = append(sides, b.side(c, measure))
	}
	return sides
}
