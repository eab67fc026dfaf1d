package admin

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"holdfast/internal/proxy/admin/console"
	"holdfast/internal/proxy/relay"
	"holdfast/internal/proxy/relay/oversight"
	"holdfast/internal/shared/config"
	"holdfast/internal/shared/control"
)

// The JSON names of these rows are the console's columns. Where PgBouncer has
// the same thing, it has the same name.

type poolRow struct {
	Database      string        `json:"database"`
	User          string        `json:"user"`
	ClientsActive int           `json:"cl_active"`
	Waiting       int           `json:"cl_waiting"`
	Active        int           `json:"sv_active"`
	Idle          int           `json:"sv_idle"`
	Opening       int           `json:"sv_login"`
	OnReplicas    int           `json:"sv_replica"`
	LongestWait   time.Duration `json:"maxwait"`
	Paused        bool          `json:"paused"`
}

type clientRow struct {
	PID         uint32        `json:"id"`
	User        string        `json:"user"`
	Database    string        `json:"database"`
	Address     string        `json:"addr"`
	Application string        `json:"application_name"`
	State       string        `json:"state"`
	Age         time.Duration `json:"age"`
	Waiting     time.Duration `json:"wait"`
	Node        string        `json:"node"`
	BackendPID  uint32        `json:"remote_pid"`
	Pin         string        `json:"pinned_by"`
	Settings    int           `json:"settings"`
	Statements  int           `json:"prepared_statements"`
	Channels    int           `json:"channels"`
	Old         bool          `json:"old_process"`
}

type serverRow struct {
	Node       string        `json:"node"`
	PID        uint32        `json:"remote_pid"`
	User       string        `json:"user"`
	Database   string        `json:"database"`
	State      string        `json:"state"`
	For        time.Duration `json:"state_age"`
	Sessions   int           `json:"clients"`
	Statements int           `json:"prepared_statements"`
}

type statRow struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
}

type configRow struct {
	Key     string `json:"key"`
	Value   string `json:"value"`
	Default string `json:"default"`
}

type stateRow struct {
	Name    string `json:"name"`
	State   string `json:"state"`
	Epoch   uint64 `json:"epoch"`
	Primary string `json:"primary"`
	Share   int    `json:"share"`
}

type versionRow struct {
	Version string `json:"version"`
}

type nodeRow struct {
	Name     string `json:"name"`
	Role     string `json:"role"`
	SQLAddr  string `json:"addr"`
	Streams  bool   `json:"streaming"`
	Readable bool   `json:"readable"`
	Position string `json:"lsn"`
	LagBytes uint64 `json:"lag_bytes"`
	Detail   string `json:"detail"`
	Obstacle string `json:"obstacle"`
	Zone     string `json:"zone"`
}

type failoverRow struct {
	Epoch  uint64        `json:"epoch"`
	From   string        `json:"old_primary"`
	To     string        `json:"new_primary"`
	Reason string        `json:"reason"`
	At     time.Time     `json:"opened_at"`
	Took   time.Duration `json:"took"`
}

type unreplayableRow struct {
	Count    uint64  `json:"transactions"`
	Percent  float64 `json:"percent"`
	Reason   string  `json:"reason"`
	Shape    string  `json:"statement"`
	Database string  `json:"database"`
}

func (a *Admin) views() []console.Command {
	return []console.Command{
		console.View("SHOW STATE", "What this proxy does with a new transaction", ofProxy(a, func(s *oversight.Snapshot) []stateRow {
			return []stateRow{{a.name, state(s), s.View.Epoch, s.View.Primary, s.View.Share}}
		})),
		console.View("SHOW POOLS", "Clients and server connections, by database and user", ofProxy(a, pools)),
		console.View("SHOW CLIENTS", "Client sessions", a.clients),
		console.View("SHOW PINNED", "Sessions that keep a server connection to themselves, and why", func(ctx context.Context) ([]clientRow, error) {
			rows, err := a.clients(ctx)
			return slices.DeleteFunc(rows, func(c clientRow) bool { return c.Pin == "" }), err
		}),
		console.View("SHOW SERVERS", "Server connections", ofProxy(a, servers)),
		console.View("SHOW STATS", "Totals since this proxy started", ofProxy(a, stats)),
		console.View("SHOW REQUESTS", "Requests since this proxy started, by database and user", ofProxy(a, requests)),
		console.View("SHOW UNREPLAYABLE", "Statements that a failover could not carry over, and why", a.unreplayable),
		console.View("SHOW CLUSTER", "The database nodes", ofCluster(a, nodes)),
		console.View("SHOW PROXIES", "The fleet, and each proxy's share of the connection budget",
			ofCluster(a, func(s *control.Status) []control.ProxyStatus { return s.Proxies })),
		console.View("SHOW FAILOVERS", "Past changes of primary", ofCluster(a, func(s *control.Status) []failoverRow {
			return mapped(s.Failovers, func(f control.Failover) failoverRow { return failoverRow(f) })
		})),
		console.View("SHOW CONFIG", "The configuration in force, without secrets", func(context.Context) ([]configRow, error) {
			return mapped(a.settings.Load().Entries(), func(e config.Entry) configRow { return configRow(e) }), nil
		}),
		console.View("SHOW VERSION", "This proxy's version", func(context.Context) ([]versionRow, error) {
			return []versionRow{{"Holdfast " + a.version}}, nil
		}),
	}
}

func ofProxy[T any](a *Admin, rows func(*oversight.Snapshot) []T) func(context.Context) ([]T, error) {
	return func(ctx context.Context) ([]T, error) {
		s, err := a.snapshot(ctx)
		return rows(&s), err
	}
}

func ofCluster[T any](a *Admin, rows func(*control.Status) []T) func(context.Context) ([]T, error) {
	return func(ctx context.Context) ([]T, error) {
		s, err := a.proxy.Status(ctx)
		return rows(&s), err
	}
}

// pools has one row for each database and user, whichever nodes they use.
func pools(s *oversight.Snapshot) []poolRow {
	rows := []poolRow{}
	slices.SortFunc(s.Pools, func(a, b oversight.PoolInfo) int {
		return cmp.Or(strings.Compare(a.Database, b.Database), strings.Compare(a.User, b.User))
	})
	for _, p := range s.Pools {
		if last := len(rows) - 1; last < 0 || rows[last].Database != p.Database || rows[last].User != p.User {
			rows = append(rows, poolRow{Database: p.Database, User: p.User, Paused: slices.Contains(s.Paused, "") || slices.Contains(s.Paused, p.Database)})
		}
		row := &rows[len(rows)-1]
		row.ClientsActive += p.Sessions - p.Waiting
		row.Waiting += p.Waiting
		row.Active += p.Busy
		row.Idle += p.Idle
		row.Opening += p.Opening
		row.OnReplicas += p.OnReplicas
		row.LongestWait = max(row.LongestWait, p.LongestWait)
	}
	return rows
}

func (a *Admin) clients(ctx context.Context) ([]clientRow, error) {
	old, err := a.proxy.OrderOld(ctx, oversight.Order{List: true})
	if err != nil {
		return nil, err
	}
	clients, err := inspect(ctx, a.proxy, (*relay.Relay).DescribeClients)
	here := make(map[uint32]bool, len(clients))
	for _, c := range clients {
		here[c.PID] = true
	}
	for _, c := range old.Clients {
		if c.Old = true; !here[c.PID] { // or it has just moved
			clients = append(clients, c)
		}
	}
	slices.SortFunc(clients, func(a, b oversight.ClientInfo) int { return cmp.Compare(b.Age, a.Age) })
	return mapped(clients, func(c oversight.ClientInfo) clientRow { return clientRow(c) }), err
}

func servers(s *oversight.Snapshot) []serverRow {
	slices.SortFunc(s.Backends, func(a, b oversight.BackendInfo) int {
		return cmp.Or(strings.Compare(a.Node, b.Node), cmp.Compare(a.PID, b.PID))
	})
	return mapped(s.Backends, func(b oversight.BackendInfo) serverRow {
		return serverRow{b.Node, b.PID, b.User, b.Database, b.State, b.For, b.Sessions, b.Statements}
	})
}

func stats(s *oversight.Snapshot) (rows []statRow) {
	for _, m := range proxyMetrics {
		if strings.HasSuffix(m.name, "_total") {
			m.read(s, func(value float64, labels ...string) {
				name := append([]string{strings.TrimSuffix(m.name, "_total")}, labels...)
				rows = append(rows, statRow{strings.Join(name, "."), value})
			})
		}
	}
	return rows
}

func (a *Admin) unreplayable(ctx context.Context) ([]unreplayableRow, error) {
	s, err := a.snapshot(ctx)
	for began := time.Now(); err == nil && s.Rehearsing && time.Since(began) < answerLimit; s, err = a.snapshot(ctx) {
		time.Sleep(5 * time.Millisecond)
	}
	slices.SortFunc(s.Unreplayable, func(a, b oversight.Unreplayable) int {
		return cmp.Or(cmp.Compare(b.Count, a.Count), strings.Compare(a.Shape, b.Shape))
	})
	return mapped(s.Unreplayable, func(u oversight.Unreplayable) unreplayableRow {
		hundredths := 10_000 * u.Count / max(u.Of, u.Count)
		return unreplayableRow{u.Count, float64(hundredths) / 100, u.Reason, u.Shape, u.Database}
	}), err
}

func nodes(s *control.Status) []nodeRow {
	return mapped(s.Nodes, func(n control.NodeStatus) nodeRow {
		return nodeRow{n.Name, n.Role, n.SQLAddr, n.Streaming, n.Readable, n.Position.String(), n.LagBytes, n.Detail, n.Obstacle, n.Zone}
	})
}

type requestsRow struct {
	Database string        `json:"database"`
	User     string        `json:"user"`
	Requests uint64        `json:"requests"`
	Took     time.Duration `json:"total_time"`
}

func requests(s *oversight.Snapshot) (rows []requestsRow) {
	for of, u := range s.Counters.Accounts.All {
		rows = append(rows, requestsRow{of.Database, of.User, u.Requests, u.Took})
	}
	slices.SortFunc(rows, func(a, b requestsRow) int {
		return cmp.Or(strings.Compare(a.Database, b.Database), strings.Compare(a.User, b.User))
	})
	return rows
}
