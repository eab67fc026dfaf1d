package postgres

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/cluster"
)

// A standby that takes no connections yet may be replaying, or may have run out of log. Its messages
// would tell, but their language and their destination are the user's. What it does tells too: it
// calls a primary only when it has run out. So its first primary is a doorbell, which counts the calls.

// The calls, of about ten a second, after which a standby will not open by itself.
const (
	closedLimit  = 5
	starvedLimit = 30 // for one that has a real primary too
)

// doorbell is a socket with no file, which ends with the agent.
type doorbell struct {
	net.Listener
	host  string
	rings atomic.Int64
	heard func() // called before the server goes on to its real primary
}

const doorbellPort = "1"

func newDoorbell(ctx context.Context, heard func()) (_ *doorbell, err error) {
	d := &doorbell{host: "@holdfast-" + rand.Text(), heard: heard}
	if d.Listener, err = new(net.ListenConfig).Listen(ctx, "unix", d.host+"/.s.PGSQL."+doorbellPort); err != nil {
		return nil, err
	}
	go func() {
		for conn, err := d.Accept(); err == nil; conn, err = d.Accept() {
			d.answer(conn)
		}
	}()
	return d, nil
}

// answer gives the one refusal after which a caller tries its next host.
func (d *doorbell) answer(conn net.Conn) {
	const cannotConnectNow = "57P03"
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(time.Second)) // it fails only on a closed connection
	caller := pgproto3.NewBackend(conn, conn)
	if _, err := caller.ReceiveStartupMessage(); err != nil {
		return
	}
	d.heard()
	d.rings.Add(1)
	caller.Send(&pgproto3.ErrorResponse{Severity: "FATAL", Code: cannotConnectNow, Message: "the agent has noted that this server wants more log"})
	_ = caller.Flush() // the caller tries again
}

// conninfo leads to the doorbell and then to that server, if any.
func (d *doorbell) conninfo(s *Server, addr string) string {
	if addr == "" {
		return fmt.Sprintf("host=%s port=%s user=%s", d.host, doorbellPort, engine.AgentRole)
	}
	host, port, _ := net.SplitHostPort(addr) // checked with the configuration
	// Of two values, the last counts.
	return fmt.Sprintf("%s host=%s port=%s,%s", s.conninfo(addr, rebuildName), word(d.host+","+host), doorbellPort, port)
}

// errLogEnds is a server whose files are ahead of its log.
var errLogEnds = fmt.Errorf("%w: its log ends too early", pgnode.ErrBadData)

// checkConsistent tells a closed server from one that has run out of log before its files made sense.
func (s *Server) checkConsistent(ctx context.Context) error {
	control, err := s.ControlData(ctx)
	if err != nil {
		return err
	}
	backup, backupErr := cluster.ParseLSN(control["Backup start location"])
	from, fromErr := cluster.ParseLSN(control["Latest checkpoint's REDO location"])
	end, endErr := cluster.ParseLSN(control["Minimum recovery ending location"])
	if err := errors.Join(backupErr, fromErr, endErr); err != nil {
		return err
	}
	if backup != 0 {
		return errLogEnds
	}
	timeline, segmentSize := control.Number("Min recovery ending loc's timeline"), control.Number("Bytes per WAL segment")
	if history, err := s.wal.ReadHistory(timeline); err == nil { // the first timeline has none
		from = max(from, history[len(history)-1].Start)
	}
	if from >= end {
		return nil
	}
	_, err = engine.Output(s.Tools.Command(ctx, "pg_waldump", "--quiet", "-s", from.String(), "-e", end.String(),
		s.wal.SegmentPath(timeline, from, segmentSize), s.wal.SegmentPath(timeline, end-1, segmentSize)))
	if pgnode.Refused(err) {
		return fmt.Errorf("%w: %w", errLogEnds, err)
	}
	return err
}
