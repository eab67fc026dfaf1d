package server

import (
	"encoding/json"
	"net/http"

	"holdfast/internal/shared/control"
)

// serveRoles answers each line of logins with a line of roles. It hangs up where a call would fail.
func (s *Server) serveRoles(w http.ResponseWriter, r *http.Request) {
	conn, end, err := control.AcceptStreamUntil(r.Context(), w)
	if err != nil {
		return
	}
	defer end()
	lookUp := inTerm(s, (*term).lookUpRoles)
	for in, out := json.NewDecoder(conn), json.NewEncoder(conn); ; {
		var logins []control.Login
		if in.Decode(&logins) != nil {
			return
		}
		if roles, err := lookUp(r.Context(), logins); err != nil || out.Encode(roles) != nil {
			return
		}
	}
}
