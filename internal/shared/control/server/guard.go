package server

import (
	"net/http"
	"strings"

	"holdfast/internal/shared/control"
)

// proxyPaths is all that a proxy may ask for. docs/security.md says what each gives a thief.
var proxyPaths = map[string]bool{
	control.PathHello: true, control.PathStatus: true, control.PathLink: true, control.PathFrontier: true, control.PathRounds: true,
	control.PathResolve: true, control.PathResolveAll: true, control.PathCancel: true, control.PathBroadcast: true, control.PathPoll: true, control.PathAnswer: true, control.PathAdmit: true,
	control.PathRoles: true, control.PathRoleStream: true, control.PathReveal: true, control.PathRenew: true, control.PathDoor: true, control.PathTableWaits: true,
	control.PathExpose: true, control.PathEndExposure: true, control.PathTally: true, control.PathRetention: true, control.PathReserve: true, control.PathCarry: true,
	control.PathLoad: true, control.PathLockWaits: true, control.PathSignalled: true, control.PathPermit: true, control.PathSlotCopies: true,
	control.PathCatalog: true, control.PathCatalogNews: true, control.PathCatalogLook: true, control.PathCatalogChange: true,
}

// Guard returns the handler for a listener that uses the identity's ServerTLS. Holders of the
// secret reach all of agent, which has s mounted, and proxies only their part of s. Call it once, before Run.
func (s *Server) Guard(id *control.Identity, warden Warden, agent http.Handler) http.Handler {
	s.offerWarden(warden)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch path, current := strings.CutPrefix(r.URL.Path, control.VersionPath); {
		case id.IsPeer(r.TLS):
			agent.ServeHTTP(w, r)
		case current && proxyPaths[path]:
			s.ServeHTTP(w, r)
		case !current && strings.HasPrefix(path, control.PathPrefix):
			control.RefuseVersion(w, r)
		default:
			http.Error(w, control.ErrNotForProxies.Error(), control.StatusOf(control.ErrNotForProxies))
		}
	})
}
