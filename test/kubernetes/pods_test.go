//go:build pods

package kubernetes

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wait"
	"holdfast/internal/tools/testkit"
)

var image = flag.String("image", "", "what scripts/image has built")

func TestPodsRideThroughRollingRestarts(t *testing.T) {
	if links, _ := net.Interfaces(); os.Getppid() != 1 || slices.ContainsFunc(links, func(l net.Interface) bool { return l.Flags&net.FlagUp != 0 }) {
		t.Fatal("run this by scripts/pods, which gives it a network of its own")
	}
	testkit.Must(t, shell(`mount --mkdir -t tmpfs netns /run/netns; ip link set lo up
		ip link add pods address 02:00:00:00:00:01 up type bridge; ip address add $1/24 dev pods`, bridge))
	n := startNodes(startControlPlane(t), *image)
	const values = "image=holdfast,agents.minReadySeconds=5,agents.memory=1Gi,agents.settings.wal_level=logical,proxies.hba=host all all all scram-sha-256"
	run(t, helm, "install", "shop", chart, "--set", values)
	n.awaitRollout(3)
	load := n.startLoad(16)
	load.want("show shared_buffers", "256MB")
	load.want("select slot_name::text from pg_create_logical_replication_slot('feed', 'test_decoding', failover => true)", "feed")
	load.run()

	before := append(n.ready("agent"), n.ready("proxy")...)
	run(t, helm, "upgrade", "shop", chart, "--set", values+",image=holdfast:next,agents.memory=2Gi")
	n.awaitRollout(3)
	for _, p := range before {
		if now, runs := n.pods.Load(p.Metadata.Name); runs && now.(*pod).addr == p.addr {
			t.Errorf("%s still has its address", p.Metadata.Name)
		}
	}
	load.want("show shared_buffers", "512MB")
	load.report("a rolling restart of every pod")

	primary := n.status().Primary
	testkit.Must(t, n.evict(primary))
	for _, p := range n.ready("agent") {
		if p.Metadata.Name == primary {
			continue
		}
		if err := n.evict(p.Metadata.Name); err == nil || !strings.Contains(err.Error(), "disruption budget") {
			t.Errorf("a second eviction gives: %v", err)
		}
	}
	n.awaitSuccessorOf(primary)
	for _, f := range n.status().Failovers {
		if f.Reason != "switchover" {
			t.Errorf("%s did not hand over: %s", f.From, f.Reason)
		}
	}
	load.report("the primary's eviction")

	primary = n.status().Primary
	crashed, _ := n.pods.Load(primary)
	crashed.(*pod).signal(syscall.SIGKILL)
	n.awaitSuccessorOf(primary)
	load.report("a crash of the primary's container")

	for _, p := range n.ready("proxy") { // the next rollout must still reach whatever replaces them
		testkit.Must(t, syscall.Kill(children(int(p.first.Load()))[0], syscall.SIGKILL))
	}
	run(t, helm, "upgrade", "shop", chart, "--reuse-values", "--set", "agents.replicas=5")
	n.awaitRollout(5)
	if quorum := n.status().Quorum; quorum != 2 {
		t.Errorf("commits wait for %d standbys", quorum)
	}
	load.report("the keepers' deaths, and growing to five nodes")

	load.stop()
	load.want("select count(*)::text from events", fmt.Sprint(load.commits))
	load.want("select count(*)::text from pg_logical_slot_peek_changes('feed', null, null) where data ~ 'events: INSERT'", fmt.Sprint(load.commits))
	if restarts := n.restarts.Load(); restarts != 1 {
		t.Errorf("containers have ended %d times, and one was killed", restarts)
	}
	if output, err := n.ready("agent")[0].exec(t.Context(), "holdfast", "check"); err != nil || !strings.Contains(string(output), "warnings: 0") {
		t.Errorf("holdfast check gives %v:\n%s", err, output)
	}
}

func (n *nodes) evict(name string) error {
	return n.call("POST", namespace+"/pods/"+name+"/eviction", `{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "`+name+`"}}`, nil)
}

func (n *nodes) status() (status control.Status) {
	testkit.Eventually(n, "a primary serves", func() error {
		pods := n.ready("agent")
		if pods == nil {
			return errors.New("no agent is ready")
		}
		output, err := pods[rand.N(len(pods))].exec(n.Context(), "holdfast", "status", "--json")
		return errors.Join(err, json.Unmarshal(output, &status))
	})
	return status
}

// awaitSuccessorOf also waits until that node is a standby.
func (n *nodes) awaitSuccessorOf(primary string) {
	testkit.Eventually(n, primary+" is a standby", func() error {
		for _, node := range n.status().Nodes {
			if node.Name == primary && node.Role == "standby" && node.Readable {
				return nil
			}
		}
		time.Sleep(time.Second)
		return errors.New("it is not")
	})
	n.awaitRollout(3)
}

func (n *nodes) awaitRollout(agents int) {
	for path, want := range map[string]int{"statefulsets/shop-db": agents, "deployments/shop-proxy": 2} {
		for began := time.Now(); ; time.Sleep(time.Second) {
			var set struct {
				Metadata struct{ Generation int }
				Status   struct{ ObservedGeneration, Replicas, UpdatedReplicas, AvailableReplicas int }
			}
			testkit.Must(n, n.call("GET", "/apis/apps/v1/namespaces/default/"+path, "", &set))
			if s := set.Status; s.ObservedGeneration == set.Metadata.Generation && s.Replicas == want && s.UpdatedReplicas == want && s.AvailableReplicas == want {
				break
			} else if n.Failed() || time.Since(began) > time.Duration(agents)*40*time.Second {
				n.Fatalf("%s stands at %+v", path, s)
			}
		}
	}
}

// load is clients that write and read back through the proxies' Service.
type load struct {
	*nodes
	config  *pgx.ConnConfig
	clients int
	stop    func()

	mu                       sync.Mutex
	commits, reported, ended int
	longest                  time.Duration
}

func (n *nodes) startLoad(clients int) *load {
	var secret struct{ Data map[string][]byte }
	testkit.Must(n, n.call("GET", namespace+"/secrets/shop", "", &secret))
	config, err := pgx.ParseConfig(fmt.Sprintf("postgres://postgres:%s@%s/app?sslmode=disable", secret.Data["password"], bridge))
	testkit.Must(n, err)
	config.DialFunc = func(ctx context.Context, network, _ string) (net.Conn, error) {
		pods := n.ready("proxy")
		if pods == nil {
			return nil, errors.New("no proxy is ready")
		}
		return new(net.Dialer).DialContext(ctx, network, pods[rand.N(len(pods))].addr.String()+":6432")
	}
	l := &load{nodes: n, config: config, clients: clients}
	conn, err := pgx.ConnectConfig(n.Context(), config)
	testkit.Must(n, err)
	_, err = conn.Exec(n.Context(), "create table events (client int, n int, primary key (client, n))")
	testkit.Must(n, errors.Join(err, conn.Close(n.Context())))
	return l
}

func (l *load) want(query, want string) {
	l.Helper()
	conn, err := pgx.ConnectConfig(l.Context(), l.config)
	testkit.Must(l, err)
	defer conn.Close(l.Context())
	var got string
	if err := conn.QueryRow(l.Context(), query).Scan(&got); err != nil || got != want {
		l.Errorf("%s gives %q, not %q: %v", query, got, want, err)
	}
}

func (l *load) run() {
	ctx, cancel := context.WithCancel(l.Context())
	var group sync.WaitGroup
	l.stop = func() { cancel(); group.Wait() }
	l.Cleanup(l.stop)
	for client := range l.clients {
		group.Go(func() {
			for done := 0; ctx.Err() == nil; {
				// A proxy that drains ends a session between two transactions. No other error will do.
				if err := l.session(ctx, client, &done); err != nil && ctx.Err() == nil {
					if refusal, ok := errors.AsType[*pgconn.PgError](err); !ok || refusal.Code != "57P01" {
						l.Errorf("client %d: %v", client, err)
						return
					}
					l.mu.Lock()
					l.ended++
					l.mu.Unlock()
				}
			}
		})
	}
}

func (l *load) session(until context.Context, client int, done *int) error {
	ctx := l.Context()
	conn, err := pgx.ConnectConfig(ctx, l.config)
	if err != nil {
		return fmt.Errorf("a login has failed: %s", err.Error())
	}
	defer conn.Close(ctx)
	for wait.Sleep(until, 20*time.Millisecond) == nil {
		began, seen := time.Now(), 0
		if err := conn.QueryRow(ctx, "select coalesce(max(n), 0) from events where client = $1", client).Scan(&seen); err != nil {
			return err
		} else if seen != *done {
			return fmt.Errorf("it reads %d after %d commits", seen, *done)
		}
		if err := pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
			_, err := tx.Exec(ctx, "insert into events values ($1, $2)", client, *done+1)
			return err
		}); err != nil {
			return err
		}
		*done++
		l.mu.Lock()
		l.commits, l.longest = l.commits+1, max(l.longest, time.Since(began))
		l.mu.Unlock()
	}
	return nil
}

func (l *load) report(what string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.Logf("%s: %d commits, the longest wait %v, %d sessions drained", what, l.commits-l.reported, l.longest.Round(time.Millisecond), l.ended)
	l.reported, l.longest, l.ended = l.commits, 0, 0
}
