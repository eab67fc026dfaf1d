package minidb

import (
	"errors"
	"strconv"
	"strings"
	"time"

	"holdfast/internal/agent/minidb/query"
	"holdfast/internal/agent/minidb/sqlerr"
	"holdfast/internal/agent/minidb/store"
	"holdfast/internal/agent/minidb/value"
	"holdfast/internal/agent/minidb/wal"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
)

// Admin is the server as its agent reaches it, through Client. The methods have
// the form that net/rpc wants, and the contracts of engine.Engine and server.Database.
type Admin struct{ s *server }

// None is the argument or result of a call that has none.
type None = struct{}

// Promotion is the argument of Promote.
type Promotion struct {
	Epoch  uint64
	Quorum cluster.Quorum
}

// Status is the result of Status.
type Status struct {
	cluster.Status
	Primary bool
}

// Status reports progress.
func (a *Admin) Status(_ None, status *Status) error {
	s := a.s
	status.Flushed = s.position(s.store.Log.Flushed.Load())
	status.Stirring = time.Since(s.store.Log.Stirred()) < time.Second
	if status.Primary = s.store.Writable(); status.Primary {
		status.Oldest = cluster.LSN(s.store.Log.Oldest())
		status.Flushing = cluster.LSN(s.store.Log.End()) > status.Flushed.LSN
	} else {
		status.Replayed, status.Streaming = cluster.LSN(s.store.Visible.Load()), s.standby.streaming.Load()
	}
	return nil
}

// Settle detaches a standby and replays its whole log.
func (a *Admin) Settle(_ None, settled *cluster.Settled) error {
	a.s.changing.Lock()
	defer a.s.changing.Unlock()
	err := a.s.settle()
	*settled = cluster.Settled{Position: a.s.position(a.s.store.Log.End()), System: a.s.identity.System}
	return err
}

// Follow makes a standby stream from a primary.
func (a *Admin) Follow(upstream Upstream, _ *None) error {
	a.s.changing.Lock()
	defer a.s.changing.Unlock()
	return a.s.follow(upstream)
}

// Promote makes a standby the primary of an epoch.
func (a *Admin) Promote(p Promotion, history *cluster.History) error {
	a.s.changing.Lock()
	defer a.s.changing.Unlock()
	err := a.s.promote(p.Epoch, p.Quorum)
	*history = a.s.history()
	return err
}

// SetQuorum changes which standbys a commit waits for.
func (a *Admin) SetQuorum(quorum cluster.Quorum, _ *None) error {
	return a.onPrimary(func(*store.Txn) { a.s.updateQuorum(func() { a.s.primary.quorum = quorum }) })
}

func (a *Admin) onPrimary(work func(*store.Txn)) error {
	if !a.s.store.Writable() {
		return errStandby
	}
	t := a.s.store.Attach(0)
	defer t.Detach()
	if err := sqlerr.Catch(func() { work(t) }); err != nil {
		return err
	}
	return nil
}

// Barrier commits a record and waits for the quorum.
func (a *Admin) Barrier(_ None, safe *control.LSN) error {
	return a.onPrimary(func(t *store.Txn) {
		a.s.upgrade.Do(a.s.upgradeTables)
		t.Emit(probe.MarkerPrefix, "")
		t.Commit(false)
		*safe = control.LSN(a.s.store.Confirmed.Load())
	})
}

// Flush logs some padding. The log is always being flushed without being asked.
func (a *Admin) Flush(padding int, _ *None) error {
	if err := a.onPrimary(func(t *store.Txn) { t.Pad(padding) }); err != nil {
		return err
	}
	return a.s.store.Log.Flushed.Wait(a.s.ctx, a.s.store.Log.End())
}

// Committing names the transactions that hold their guard.
func (a *Admin) Committing(_ None, names *[]string) error {
	class, err := strconv.ParseUint(probe.GuardClass, 10, 32)
	*names = a.s.store.AdvisoryHolders(uint32(class))
	return err
}

// Positions reads the state of a primary's log.
func (a *Admin) Positions(_ None, positions *control.Positions) error {
	if !a.s.store.Writable() {
		return errStandby
	}
	*positions = a.s.positions()
	return nil
}

func (a *Admin) find(wanted control.Backend) *backend {
	if b := a.s.backend(wanted.PID); b != nil && value.Instant(b.Started).N == wanted.Started {
		return b
	}
	return nil
}

// Gone tells whether a session has ended.
func (a *Admin) Gone(wanted control.Backend, gone *bool) error {
	*gone = a.find(wanted) == nil
	return nil
}

// Fence ends a session and waits until it is gone.
func (a *Admin) Fence(wanted control.Backend, _ *None) error {
	if b := a.find(wanted); b != nil {
		b.Terminate()
		<-b.gone
	}
	return a.s.ctx.Err()
}

// Cancel interrupts a session's statement.
func (a *Admin) Cancel(wanted control.Backend, _ *None) error {
	if b := a.find(wanted); b != nil {
		b.Cancel()
	}
	return nil
}

// Search reads the log. It holds only whole committed transactions, so a marker that is found has committed.
func (a *Admin) Search(search control.Search, found *control.Found) error {
	if !a.s.store.Writable() {
		return errStandby
	}
	marked, locks := map[string]bool{}, control.NewLockWatch(search.Holders)
	for _, token := range search.Tokens {
		marked[token] = false
	}
	err := a.s.store.Read(wal.LSN(search.From), wal.LSN(search.To), func(e *store.Event) {
		commit := func() {
			locks.Commit()
			locks.Missed(control.LSN(e.End), func(snapshot string) bool {
				horizon, _ := strconv.ParseUint(snapshot, 10, 64) // zero shows nothing
				return e.End <= horizon
			})
		}
		switch {
		case e.Fork != 0:
			locks.Fork(control.LSN(e.Fork))
		case e.Aborted != 0:
			locks.Abort(uint32(e.Aborted))
		case e.Changes:
			commit()
		}
		for _, m := range e.Messages {
			if token, _, _ := strings.Cut(m.Content, " "); token != "" && m.Prefix == probe.MarkerPrefix {
				commit()
				if _, wanted := marked[token]; wanted {
					marked[token] = true
				}
			}
		}
	})
	if errors.Is(err, wal.ErrGone) {
		return control.ErrNoEvidence
	}
	for _, token := range search.Tokens {
		found.Committed = append(found.Committed, marked[token])
	}
	found.KeptLocks = locks.Kept()
	return err
}

// ChangedInEpoch tells whether a commit has changed a row or the schema since the promotion.
func (a *Admin) ChangedInEpoch(_ None, changed *bool) error {
	history, end := a.s.history(), a.s.store.Log.End()
	if err := a.s.store.Log.Flushed.Wait(a.s.ctx, end); err != nil {
		return err
	}
	return a.s.store.Read(wal.LSN(history[len(history)-1].Start), end, func(e *store.Event) { *changed = *changed || e.Changes })
}

// Roles describes the users of some logins.
func (a *Admin) Roles(logins []control.Login, roles *[]control.Role) error {
	return a.onPrimary(func(*store.Txn) {
		for _, l := range logins {
			*roles = append(*roles, a.s.role(l))
		}
	})
}

// Catalog makes a snapshot for package effects.
func (a *Admin) Catalog(database string, snapshot *[]byte) error {
	if database != a.s.identity.Database {
		return control.ErrNoDatabase
	}
	return a.onPrimary(func(t *store.Txn) {
		var tables []effects.Table
		var sequences []effects.Sequence
		for _, r := range t.Relations() {
			if r.Sequence != nil {
				sequences = append(sequences, effects.Sequence{Name: r.Name, OID: r.OID})
			}
		}
		for _, r := range t.Relations() {
			if r.Sequence == nil {
				tables = append(tables, query.Describe(r, sequences))
			}
		}
		*snapshot = effects.BuildCatalog(tables, sequences, nil)
	})
}
