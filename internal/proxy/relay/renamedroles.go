package relay

import (
	"holdfast/internal/proxy/relay/login"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/shared/effects"
)

// endRenamedRoles follows a change of the catalog. A session's role goes to the next backend by its name, which may now be another's.
func (r *Relay) endRenamedRoles(db *database, before *effects.Analyzer) {
	former := db.Analyzer().RolesRenamedSince(before)
	if former == nil {
		return
	}
	for _, s := range r.sessions {
		for _, setting := range outline.Identity {
			if name, has := s.settings.Get(setting); has && s.class.db == db && s.doom.Cause() == nil && former.Has(name) {
				if s.doom.Seal(login.ErrRoleRenamed); s.w == nil {
					s.becameIdle()
				}
			}
		}
	}
}
