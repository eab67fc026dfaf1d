// Package minidb is the built-in database: a small server that speaks
// PostgreSQL's protocol and a subset of its SQL, replicates to standbys and can
// be promoted. It stands in for PostgreSQL in demos and tests.
//
// This package joins the parts to sockets. Below it, session speaks the
// protocol, query runs SQL, store keeps versions and locks, and wal keeps the log.
package minidb

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"holdfast/internal/agent/minidb/query"
	"holdfast/internal/agent/minidb/session"
	"holdfast/internal/agent/minidb/store"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/login"
	"holdfast/internal/shared/wire"
)

// Config says how to run a server.
type Config struct {
	Dir            string // as Create or Clone made it
	Listen         string // host:port
	MaxConnections int    // of clients; the agent and standbys are not counted
	KeepLog        uint64 // see store.Options
	TLS            *tls.Config
}

// server is one node. It starts as a standby that follows nobody.
type server struct {
	ctx      context.Context
	group    *errgroup.Group
	config   Config
	identity Identity
	store    *store.Store
	acceptor *login.Acceptor
	standby  standby
	primary  primary
	switches switches
	changing sync.Mutex // held while the node changes its role
	upgrade  sync.Once  // see upgradeTables

	// current is set once the node has been promoted, or has caught up with a
	// primary. Before that its data may be old or never committed, so it takes no clients.
	current atomic.Bool

	mu       sync.Mutex
	lastPID  uint32
	sessions map[uint32]*backend
}

type backend struct {
	*session.Session
	gone chan struct{}
}

// Serve runs a server until ctx ends or its disk fails. Stopping is the same as
// a crash: nothing is written, and no waiting commit becomes visible.
func Serve(ctx context.Context, config Config) error {
	identity, err := ReadIdentity(config.Dir)
	if err != nil {
		return err
	}
	lock, err := lockDirectory(config.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	s := &server{config: config, identity: identity, sessions: map[uint32]*backend{}}
	s.group, s.ctx = errgroup.WithContext(ctx)
	s.store, err = store.Open(s.ctx, filepath.Join(config.Dir, storeDir), store.Options{KeepLog: config.KeepLog, Crash: crash})
	if err != nil {
		return blame(err)
	}
	s.acceptor = login.NewAcceptor(login.Config{TLS: config.TLS, Roles: func(_ context.Context, user, database string) (control.Role, error) {
		return s.role(control.Login{User: user, Database: database}), nil
	}})
	s.group.Go(s.store.Run)
	s.startReplay()
	s.group.Go(s.listen)
	return s.group.Wait()
}

// ErrDamaged begins the error of a start that only a new copy of the database can cure.
var ErrDamaged = errors.New("the built-in database is damaged")

// blame marks an error of recovery as ErrDamaged, unless it is a matter of room, rights or the release.
func blame(err error) error {
	errno, system := errors.AsType[syscall.Errno](err)
	if system && errno != syscall.ENOENT || errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}

func crash() {
	_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
	select {}
}

// lockDirectory keeps a second server out, and notes this one's process ID.
func lockDirectory(dir string) (*os.File, error) {
	file, err := os.OpenFile(filepath.Join(dir, pidFile), os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	if syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil {
		file.Close()
		return nil, fmt.Errorf("another server is running in %s", dir)
	}
	// Overwritten in place, at a fixed width, so that a full disk does not prevent a start.
	if _, err := fmt.Fprintf(file, "%-16s", fmt.Sprintln(os.Getpid())); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

func (s *server) listen() error {
	if s.identity.Standalone {
		if err := s.promote(s.store.Epoch()+1, cluster.Quorum{}); err != nil {
			return err
		}
		s.upgrade.Do(s.upgradeTables)
	}
	listener, err := net.Listen("tcp", s.config.Listen)
	if err != nil {
		return err
	}
	s.group.Go(func() error { // Accept can return before the port is free
		<-s.ctx.Done()
		return listener.Close()
	})
	slog.Info("listening", "address", listener.Addr(), "position", s.position(s.store.Log.End()))
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil { // out of descriptors, until a client leaves
			slog.Warn("cannot accept a connection", "error", err)
			time.Sleep(retryPause)
			continue
		}
		s.group.Go(func() error {
			defer conn.Close()
			defer context.AfterFunc(s.ctx, func() { conn.Close() })()
			s.serve(conn)
			return nil
		})
	}
}

// position gives the end of a record with the epoch in which that record was written.
func (s *server) position(at uint64) cluster.Position {
	p := cluster.Position{LSN: cluster.LSN(at)}
	for _, epoch := range s.store.History() {
		if epoch.Start < at {
			p.Epoch = epoch.Number
		}
	}
	return p
}

func (s *server) role(l control.Login) control.Role {
	verifier, exists := s.identity.Verifiers[l.User]
	known := l.Database == s.identity.Database
	return control.Role{
		Exists: exists, CanLogin: exists, Superuser: exists, Password: verifier,
		DatabaseExists: known, CanConnect: exists && known, Profile: s.identity.System,
	}
}

func (s *server) serve(conn net.Conn) {
	client, err := s.acceptor.Accept(s.ctx, conn)
	if err != nil {
		return
	}
	if client.Cancel != nil {
		if b := s.backend(client.Cancel.PID); b != nil && b.Key == *client.Cancel {
			b.Cancel()
		}
		return
	}
	if i := slices.IndexFunc(client.Settings, func(p login.Setting) bool { return p.Name == serviceParameter }); i >= 0 {
		s.serveService(client.Conn, client.Settings[i].Value)
		return
	}
	b, refusal := s.admit(client)
	if refusal != nil {
		refuse(client.Conn, refusal.Code, refusal.Message)
		return
	}
	defer context.AfterFunc(s.ctx, b.Terminate)()
	b.Run()
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.sessions, b.Key.PID)
	close(b.gone)
}

func refuse(conn net.Conn, code, message string) {
	_, _ = conn.Write((&wire.Error{Severity: wire.SeverityFatal, Code: code, Message: message}).Append(nil))
}

func (s *server) admit(client *login.Client) (*backend, *wire.Error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.current.Load() {
		return nil, &wire.Error{Code: "57P03", Message: "the database system is starting up: this standby has not caught up with a primary yet"}
	} else if len(s.sessions) >= s.config.MaxConnections {
		return nil, &wire.Error{Code: "53300", Message: "sorry, too many clients already"}
	}
	// Above any real process ID, so that a tool which signals a backend's PID hits nothing.
	const firstPID, pids = 1 << 23, 1 << 30
	for s.lastPID++; s.sessions[firstPID+s.lastPID%pids] != nil; {
		s.lastPID++
	}
	var secret [4]byte
	_, _ = rand.Read(secret[:]) // it never fails
	key := control.CancelKey{PID: firstPID + s.lastPID%pids, Secret: binary.BigEndian.Uint32(secret[:])}
	b := &backend{session.New(client, key, s.store, s), make(chan struct{})}
	s.sessions[key.PID] = b
	return b, nil
}

func (s *server) backend(pid uint32) *backend {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sessions[pid]
}

// Activity implements query.Host.
func (s *server) Activity() (list []query.Activity) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, b := range s.sessions {
		list = append(list, b.Activity())
	}
	return list
}

// Signal implements query.Host.
func (s *server) Signal(pid uint32, terminate bool) bool {
	b := s.backend(pid)
	if b != nil && terminate {
		b.Terminate()
	} else if b != nil {
		b.Cancel()
	}
	return b != nil
}
