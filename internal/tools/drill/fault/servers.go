package fault

import (
	"context"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/shared/config"
)

// direct runs statements straight on a node's server, and returns the first
// value of the last one.
func direct(ctx context.Context, dsn string, statements ...string) (string, error) {
	conn, err := pgconn.Connect(ctx, dsn)
	if err != nil {
		return "", err
	}
	defer conn.Close(ctx)
	var value string
	for _, statement := range statements {
		if value, err = ask(ctx, conn, statement); err != nil {
			break
		}
	}
	return value, err
}

func ask(ctx context.Context, conn *pgconn.PgConn, statement string) (string, error) {
	results, err := conn.Exec(ctx, statement).ReadAll()
	if err != nil || len(results) == 0 || len(results[0].Rows) == 0 {
		return "", err
	}
	return string(results[0].Rows[0][0]), nil
}

// processes lists those of a server that meet a condition on pg_stat_activity.
func (s *Stage) processes(node, condition string) (pids []int) {
	ctx, cancel := context.WithTimeout(s.ctx, failoverPatience)
	defer cancel()
	list, err := direct(ctx, s.node(node).DSN, "SELECT string_agg(pid::text, ' ') FROM pg_stat_activity WHERE "+condition)
	s.check("list the processes of "+node, err)
	for word := range strings.FieldsSeq(list) {
		if pid, _ := strconv.Atoi(word); pid > 0 {
			pids = append(pids, pid)
		}
	}
	return pids
}

// insist runs statements on a node, trying again while it restarts.
func (s *Stage) insist(node string, statements ...string) {
	ctx, cancel := context.WithTimeout(s.ctx, healPatience)
	defer cancel()
	for {
		_, err := direct(ctx, s.node(node).DSN, statements...)
		if err == nil || ctx.Err() != nil {
			s.check(statements[0]+" on "+node, err)
			return
		}
		s.sleep(100 * ms)
	}
}

func (s *Stage) lag(nodes ...string) { s.alterSystem("recovery_min_apply_delay", "2s", nodes) }

func (s *Stage) alterSystem(setting, value string, nodes []string) {
	const reload = "SELECT pg_reload_conf()"
	for _, node := range nodes {
		s.insist(node, "ALTER SYSTEM SET "+setting+" = '"+value+"'", reload)
	}
	s.later(func() {
		// Rewinding a node copies the new primary's settings to it.
		for _, node := range s.nodes {
			s.insist(node, "ALTER SYSTEM RESET "+setting, reload)
		}
	})
}

// blockReplay has a long query on each standby use a table, and then drops it.
func (s *Stage) blockReplay() {
	s.insist(s.primary(), "DROP TABLE IF EXISTS drill_obstacle", "CREATE TABLE drill_obstacle (id int PRIMARY KEY)")
	ctx, cancel := context.WithCancel(s.ctx)
	var queries sync.WaitGroup
	for _, node := range s.replicas(s.standbyCount()) {
		s.insist(node, "SELECT count(*) FROM drill_obstacle")
		dsn := s.node(node).DSN
		queries.Go(func() {
			// The promotion is expected to end it.
			_, _ = direct(ctx, dsn, "BEGIN", "SELECT count(*) FROM drill_obstacle", "SELECT pg_sleep(30)")
		})
	}
	s.later(func() { cancel(); queries.Wait() })
	s.sleep(200 * ms)
	s.insist(s.primary(), "DROP TABLE drill_obstacle")
}

// awaitPromotion returns the standby that first leaves recovery, as soon as it
// does. That is before its epoch has opened.
func (s *Stage) awaitPromotion() string {
	ctx, cancel := context.WithTimeout(s.ctx, failoverPatience)
	defer cancel()
	winners := make(chan string, len(s.nodes))
	for _, node := range s.nodes[:s.standbyCount()] {
		dsn := s.node(node).DSN
		go func() {
			for ctx.Err() == nil && !leavesRecovery(ctx, dsn) {
				time.Sleep(2 * ms)
			}
			winners <- node
		}()
	}
	return s.aim(<-winners)
}

// leavesRecovery watches a server until it is promoted, or ends the connection.
func leavesRecovery(ctx context.Context, dsn string) bool {
	conn, err := pgconn.Connect(ctx, dsn)
	if err != nil {
		return false
	}
	defer conn.Close(ctx)
	for ; ; time.Sleep(2 * ms) {
		if recovering, err := ask(ctx, conn, "SELECT pg_is_in_recovery()"); recovering != "t" {
			return err == nil
		}
	}
}

// layout returns a member's configuration, which has every node's addresses.
func (s *Stage) layout() *config.File {
	file, err := config.Load(s.cluster.ConfigPath(s.leader))
	if s.check("read the configuration", err); err != nil {
		return config.Default()
	}
	return file
}

func (s *Stage) etcdLeader() string {
	ctx, cancel := context.WithTimeout(s.ctx, failoverPatience)
	defer cancel()
	name, err := s.cluster.EtcdLeader(ctx)
	if s.check("find etcd's leader", err); err != nil {
		return s.replica()
	}
	return s.aim(name)
}

func (s *Stage) switchover() {
	s.check("switch over", s.cluster.Switchover(s.ctx, s.replica()))
}

// addNode brings in a standby, which is taken out again when the fault is mended.
func (s *Stage) addNode() {
	ctx, cancel := context.WithTimeout(s.ctx, healPatience)
	defer cancel()
	name, err := s.cluster.AddNode(ctx)
	if s.check("add a standby", err); err != nil {
		return
	}
	s.check("bring "+s.aim(name)+" into service", s.cluster.WaitHealthy(ctx))
	s.later(func() {
		ctx, cancel := context.WithTimeout(s.ctx, healPatience)
		defer cancel()
		s.check("heal before removing "+name, s.cluster.WaitHealthy(ctx))
		if primary, _, _ := s.cluster.Primary(ctx); primary == name {
			s.check("switch over", s.cluster.Switchover(ctx, s.nodes[0]))
		}
		s.check("remove "+name, s.cluster.RemoveNode(ctx, name))
	})
}
