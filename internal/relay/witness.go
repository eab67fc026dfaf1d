package relay

import (
	"time"

	"holdfast/internal/control"
	"holdfast/internal/route"
)

const (
	witnessRetry   = time.Second
	witnessBacklog = 16 // requests that one may have open
)

// Witness is the connection on which a standby's agent says what its server has acknowledged.
type Witness struct {
	route.Witness
	r       *Relay
	link    Link
	ended   bool
	heard   time.Duration // or dialled, or first asked after a rest
	in      []byte
	answer  control.Frontier
	tickets ring[route.Ticket] // of its open requests
}

// Connected hands the witness its connection.
func (w *Witness) Connected(link Link) {
	if w.link = link; w.ended {
		link.Abort()
	}
}

// Receive takes input.
func (w *Witness) Receive(p []byte) {
	r := w.r
	r.now = r.world.Now()
	w.in, w.heard = append(w.in, p...), r.now
	for !w.ended {
		n, err := control.ParseFrontier(w.in, &w.answer)
		switch {
		case err != nil || n > 0 && (w.tickets.len() == 0 || w.answer.Epoch != r.view.Epoch):
			w.drop()
		case n == 0:
			return
		default:
			w.in = w.in[:copy(w.in, w.in[n:])]
			r.frontier.Witnessed(r.now, &w.Witness, w.tickets.pop(), w.answer.Fresh)
		}
	}
}

// Drained does nothing: requests are tiny and few.
func (w *Witness) Drained() {}

// Closed says that the connection has ended, or could not be made.
func (w *Witness) Closed() {
	w.ended = true
	w.r.frontier.Dismiss(&w.Witness)
}

func (w *Witness) drop() {
	if w.link != nil && !w.ended {
		w.link.Abort()
	}
	w.Closed()
}

func (r *Relay) dropWitnesses() {
	for _, w := range r.witnesses {
		w.drop()
	}
	clear(r.witnesses)
}

// askWitnesses sends the standbys the frontier request that has just been sent.
func (r *Relay) askWitnesses(request []byte) {
	for _, replica := range r.frontier.Latest.Replicas {
		switch w := r.witnesses[replica.Name]; {
		case w == nil || w.ended && r.now-w.heard > witnessRetry:
			w = &Witness{r: r, heard: r.now}
			w.Name, r.witnesses[replica.Name] = replica.Name, w
			r.world.DialWitness(w, r.view)
		case w.ended || w.link == nil:
		case w.tickets.len() > 0 && r.now-w.heard > feedSilence:
			w.drop()
		case w.tickets.len() < witnessBacklog:
			if w.tickets.len() == 0 {
				w.heard = r.now
			}
			*w.tickets.push() = r.frontier.Last()
			w.link.Write(request)
			r.counters.Witnessed++
		}
	}
}
