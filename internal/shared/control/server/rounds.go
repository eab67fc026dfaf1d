package server

import (
	"bufio"
	"context"
	"io"
	"net/http"

	"holdfast/internal/shared/control"
)

// Voter is a Host that takes part in elections.
type Voter interface {
	// Vouch answers a question of a round that has just arrived.
	Vouch(ctx context.Context, epoch uint64) control.Vouch
}

// serveRounds answers one proxy's questions for as long as the agent runs, so that a failover needs no new connection.
func (s *Server) serveRounds(w http.ResponseWriter, r *http.Request) {
	voter, votes := s.host.(Voter)
	state, _ := s.host.State()
	if meant := r.FormValue("cluster"); !votes || meant != "" && meant != state.Cluster {
		http.Error(w, control.ErrNotServing.Error(), control.StatusOf(control.ErrNotServing))
		return
	}
	conn, end, err := control.AcceptStreamUntil(r.Context(), w)
	if err != nil {
		return
	}
	defer end()
	var question [control.RoundQuestionSize]byte
	var out []byte
	for in := bufio.NewReader(conn); ; {
		if _, err := io.ReadFull(in, question[:]); err != nil {
			return
		}
		round, epoch := control.ParseRoundQuestion(question[:])
		if out = control.AppendRoundAnswer(out, round, voter.Vouch(r.Context(), epoch)); in.Buffered() >= len(question) {
			continue
		}
		if _, err := conn.Write(out); err != nil {
			return
		}
		out = out[:0]
	}
}
