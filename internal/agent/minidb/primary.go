package minidb

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"

	"holdfast/internal/agent/minidb/wal"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control"
)

// primary is what a primary knows of its standbys.
type primary struct {
	mu        sync.Mutex
	quorum    cluster.Quorum
	followers map[string]*follower
}

type follower struct {
	conn              net.Conn
	flushed, replayed wal.LSN
}

// hello opens a stream, and welcome answers it.
type hello struct {
	Name, System string
	Epoch        uint64 // of the primary that the standby was told to follow
	End          cluster.Position
}

type welcome struct {
	Refusal string
	Flushed wal.LSN
}

// ackSize is the length of an acknowledgement: the flushed and replayed positions.
const ackSize = 16

var errStandby = errors.New("this server is not a primary")

func (s *server) promote(epoch uint64, quorum cluster.Quorum) error {
	if err := s.settle(); err != nil {
		return err
	}
	if held := s.store.Epoch(); epoch <= held {
		return fmt.Errorf("cannot start epoch %d: the log already holds epoch %d", epoch, held)
	}
	s.standby.replay.stop()
	s.primary.mu.Lock()
	s.primary.quorum, s.primary.followers = quorum, map[string]*follower{}
	s.primary.mu.Unlock()
	if err := s.store.Promote(epoch); err != nil {
		return err
	}
	s.current.Store(true)
	s.group.Go(func() error {
		for at := wal.LSN(0); s.store.Log.Flushed.Wait(s.ctx, at+1) == nil; {
			at = s.store.Log.Flushed.Load()
			s.updateQuorum(func() {})
		}
		return nil
	})
	return nil
}

// updateQuorum makes a change, then shows the commits that enough standbys have flushed.
func (s *server) updateQuorum(change func()) {
	p := &s.primary
	p.mu.Lock()
	defer p.mu.Unlock()
	change()
	held := append(make([]wal.LSN, 0, 16), s.store.Log.Flushed.Load())
	for _, name := range p.quorum.Standbys {
		if f := p.followers[name]; f != nil {
			held = append(held, f.flushed)
		}
	}
	// Only what the primary has flushed is sent, so its own position is the greatest.
	if slices.Sort(held); len(held) > p.quorum.Need {
		s.store.Confirm(held[len(held)-1-p.quorum.Need])
	}
}

func (s *server) history() (history cluster.History) {
	for _, epoch := range s.store.History() {
		history = append(history, cluster.Fork{Epoch: epoch.Number, Start: cluster.LSN(epoch.Start)})
	}
	return history
}

// checkFollower refuses a standby whose acknowledgements would be about another log.
func (s *server) checkFollower(h hello) error {
	switch {
	case h.System != s.identity.System:
		return errors.New("the standby is a copy of another database")
	case h.Epoch != s.store.Epoch():
		return fmt.Errorf("this is the primary of epoch %d, not of epoch %d", s.store.Epoch(), h.Epoch)
	case !s.history().Contains(h.End) || wal.LSN(h.End.LSN) > s.store.Log.Flushed.Load():
		return fmt.Errorf("the standby's log, which ends at %s, is not a prefix of this one", h.End)
	}
	return nil
}

func (s *server) serveStream(conn net.Conn) error {
	in := bufio.NewReader(conn)
	var h hello
	if err := readJSON(in, &h); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(s.ctx)
	defer stop()
	var tail io.ReadCloser
	err := s.checkFollower(h)
	if err == nil {
		tail, err = s.store.Log.Tail(ctx, wal.LSN(h.End.LSN))
	}
	if err != nil {
		return json.NewEncoder(conn).Encode(welcome{Refusal: err.Error()})
	}
	if err := json.NewEncoder(conn).Encode(welcome{Flushed: s.store.Log.Flushed.Load()}); err != nil {
		return errors.Join(err, tail.Close())
	}
	go s.send(conn, tail)
	return s.receiveAcks(h.Name, conn, in)
}

func (s *server) send(conn net.Conn, tail io.ReadCloser) {
	defer tail.Close()
	defer conn.Close()
	for chunk := make([]byte, 256<<10); ; {
		n, err := tail.Read(chunk)
		if err != nil || s.store.Withheld() {
			return
		}
		if _, err := conn.Write(chunk[:n]); err != nil {
			return
		}
	}
}

func (s *server) receiveAcks(name string, conn net.Conn, in *bufio.Reader) error {
	f, followers := &follower{conn: conn}, s.primary.followers
	s.updateQuorum(func() {
		if earlier := followers[name]; earlier != nil {
			go earlier.conn.Close()
		}
		followers[name] = f
	})
	defer s.updateQuorum(func() {
		if followers[name] == f {
			delete(followers, name)
		}
	})
	for ack := make([]byte, ackSize); ; {
		if _, err := io.ReadFull(in, ack); err != nil {
			return err
		}
		s.updateQuorum(func() {
			f.flushed, f.replayed = max(f.flushed, binary.BigEndian.Uint64(ack)), max(f.replayed, binary.BigEndian.Uint64(ack[8:]))
		})
	}
}

func (s *server) positions() control.Positions {
	s.store.LogDraws()
	p := &s.primary
	p.mu.Lock()
	defer p.mu.Unlock()
	positions := control.Positions{Flushed: control.LSN(s.store.Log.Flushed.Load()), Inserted: control.LSN(s.store.Log.End())}
	for name, f := range p.followers {
		positions.Standbys = append(positions.Standbys, control.Standby{
			Name: name, Flushed: control.LSN(f.flushed), Replayed: control.LSN(f.replayed), Counts: slices.Contains(p.quorum.Standbys, name),
		})
	}
	return positions
}
