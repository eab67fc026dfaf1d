package control

import (
	"context"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
)

// A standby's agent is a witness to what its server has acknowledged. Requests and
// replies have the frontier's frames, in which Fresh is the most that the
// standby's present WAL receiver can have acknowledged.

// Witness is a Database that can speak for its WAL receiver.
type Witness interface {
	// Receiver fails unless the server is a standby with a receiver.
	Receiver(ctx context.Context) (Receiver, error)
}

// Receiver is one reading of a standby's WAL receiver.
type Receiver struct {
	Source
	Acknowledged LSN // at most
}

// Source identifies a receiver, whose positions never fall.
type Source struct {
	Server   uint64 // differs after the server has restarted
	PID      uint32
	Timeline uint64
	Name     string // of the node, as its acknowledgements give it
	Epoch    uint64 // in which they count
}

// offerWitness adds the handler, if the database can be one.
func (s *Server) offerWitness() {
	db, able := s.db.(Witness)
	if !able {
		return
	}
	s.receivers.run = func([]struct{}) (Receiver, error) {
		ctx, cancel := context.WithTimeout(context.Background(), queryTimeout)
		defer cancel()
		return db.Receiver(ctx)
	}
	s.mux.HandleFunc("GET "+PathPrefix+pathWitness, s.serveWitness)
}

// serveWitness speaks for one receiver, and hangs up when that has gone.
func (s *Server) serveWitness(w http.ResponseWriter, r *http.Request) {
	first, err := s.receivers.await(struct{}{})
	if err != nil || first.Name != r.FormValue("node") || first.Timeline != first.Epoch || r.FormValue("epoch") != strconv.FormatUint(first.Epoch, 10) {
		http.Error(w, errNotServing.Error(), statusOf(errNotServing))
		return
	}
	conn, err := acceptStream(w)
	if err != nil {
		return
	}
	defer hangUp(conn)
	defer context.AfterFunc(r.Context(), func() { hangUp(conn) })()
	answerRequests(conn, func(uint64) (Frontier, bool) {
		now, err := s.receivers.await(struct{}{})
		return Frontier{Epoch: now.Epoch, Fresh: now.Acknowledged}, err == nil && now.Source == first.Source
	})
}

// DialWitness is DialFrontier for the agent of one of the view's standbys.
func (c *Client) DialWitness(ctx context.Context, v View, node string, dial func(ctx context.Context, network, addr string) (net.Conn, error)) (net.Conn, error) {
	query := url.Values{"node": {node}, "epoch": {strconv.FormatUint(v.Epoch, 10)}}
	return openStream(ctx, dial, c.tls, v.agentAddr(node), pathWitness+"?"+query.Encode())
}

// settlement finds Frontier.Settled.
type settlement struct {
	version uint64
	rule    string
	from    LSN
}

// observe takes a sample, and the state as it was before and after.
func (t *settlement) observe(before, after State, s sample) LSN {
	if after.Voters == nil || before.Version != after.Version {
		return 0
	}
	if t.from == 0 || t.version != after.Version || t.rule != s.Rule {
		*t = settlement{after.Version, s.Rule, s.Flushed}
	}
	counts := func(name string) bool {
		return slices.ContainsFunc(s.Standbys, func(standby Standby) bool { return standby.Name == name && standby.Counts })
	}
	for _, r := range s.replicas {
		if !slices.Contains(after.Voters, r.Name) || !counts(r.Name) {
			return 0
		}
	}
	if len(s.replicas) == 0 || len(s.replicas) != len(after.Voters) || after.Quorum != QuorumOf(len(s.replicas)) {
		return 0
	}
	return t.from
}

// QuorumOf returns how many of the standbys make a majority with the primary.
func QuorumOf(standbys int) int { return (standbys + 1) / 2 }
