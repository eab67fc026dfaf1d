package control

import (
	"context"
	"net"
	"net/http"
	"net/url"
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
	conn, end, err := acceptStreamUntil(r.Context(), w)
	if err != nil {
		return
	}
	defer end()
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
