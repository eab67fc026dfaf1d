package server

import (
	"context"
	"net"
	"net/http"

	"holdfast/internal/shared/control"
)

func (s *Server) offerWarden(warden Warden) {
	s.warden = warden
	handle(s, control.PathReveal, func(_ context.Context, p control.Proof) (string, error) { return warden.Reveal(p) })
	handle(s, control.PathRenew, func(_ context.Context, p control.Proof) (string, error) { return warden.Renew(p) })
	s.mux.HandleFunc("GET "+control.VersionPath+control.PathDoor, func(w http.ResponseWriter, r *http.Request) {
		if conn, end, err := control.AcceptStreamUntil(r.Context(), w); err == nil {
			defer end()
			warden.ServeDoor(r.Context(), conn)
		}
	})
}

// Warden keeps the roles' verifiers from proxies. Package login has the one there is.
type Warden interface {
	// Conceal replaces the role's Password by a stand-in, and gives it a Pass and a Challenge.
	Conceal(user string, role *control.Role)
	// Reveal returns the verifier that the pass was issued for, or ErrUnproven.
	Reveal(p control.Proof) (string, error)
	// Renew returns a pass that lasts longer, or ErrUnproven.
	Renew(p control.Proof) (string, error)
	// ServeDoor logs in to the local server for a proxy that has a Proof, and relays the connection.
	ServeDoor(ctx context.Context, conn net.Conn)
}
