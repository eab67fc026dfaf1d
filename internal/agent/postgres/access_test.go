package postgres_test

import (
	"errors"
	"strings"
	"testing"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control"
	"holdfast/internal/tools/testkit"
)

func TestAStandbyIsPromotedThoughTheAgentsPasswordHasChanged(t *testing.T) {
	promoteLockedOut(t, "127.0.0.1")
}

func TestAStandbyOnIPv6IsPromotedThoughTheAgentsPasswordHasChanged(t *testing.T) {
	promoteLockedOut(t, "[::1]")
}

func promoteLockedOut(t *testing.T, host string) {
	eachVersion(t, func(t *testing.T, version int) {
		identity, err := control.NewIdentity("0123456789abcdef")
		testkit.Must(t, err)
		a, b := newPair(t, version, func(o *engine.Options) {
			o.Listen = strings.Replace(o.Listen, "127.0.0.1", host, 1)
			o.CertFile, o.KeyFile, err = identity.WriteFiles(o.Dir)
			testkit.Must(t, err)
		})
		a.exec("alter role holdfast_agent password 'that of another cluster'")
		b.await("(select rolpassword like 'SCRAM-SHA-256$4096:%' from pg_authid where rolname = 'holdfast_agent')")
		testkit.Must(t, errors.Join(a.Stop(a.ctx), b.Stop(b.ctx), b.Start(b.ctx)))
		b.wantObstacle("authentication failed")

		b.promoteAndAwaitPassword(3)
	})
}

func TestTheSecretCanBeChangedWhereTheServerTakesNoCertificate(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a := newNode(t, version, "a")
		testkit.Must(t, a.Init(a.ctx))
		for _, password := range []string{"mistyped", "new"} {
			a = newNode(t, version, "a", func(o *engine.Options) { o.Dir, o.DataDir, o.AgentPassword = a.opts.Dir, a.opts.DataDir, password })
		}
		testkit.Must(t, a.Start(a.ctx))
		a.promoteAndAwaitPassword(2)
	})
}

func (n *node) promoteAndAwaitPassword(epoch uint64) {
	n.settle()
	_, err := n.Promote(n.ctx, epoch, cluster.Quorum{})
	testkit.Must(n.t, err)
	testkit.Must(n.t, n.Barrier(n.ctx))
	testkit.Eventually(n.t, "the password works again", func() error {
		_, err := n.Status(n.ctx)
		conn, refusal := pgnode.Connect(n.ctx, n.Admin())
		if refusal == nil {
			conn.Close(n.ctx)
		}
		return errors.Join(err, refusal)
	})
}
