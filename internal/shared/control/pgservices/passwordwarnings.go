package pgservices

import (
	"strconv"
	"strings"

	"holdfast/internal/shared/control"
)

// passwordLife is in seconds, and null for a password that does not expire.
const passwordLife = `case when isfinite(r.rolvaliduntil) then floor(extract(epoch from r.rolvaliduntil) - extract(epoch from now()))::int8 end`

// passwordWarnings is nil if there is nothing to warn of, as before PostgreSQL 19. defaults are the role's and the database's.
func (all serverSettings) passwordWarnings(f *found, defaults map[string]string) *control.PasswordWarnings {
	threshold := all["password_expiration_warning_threshold"].value
	if threshold == nil {
		return nil
	}
	var expiry *int64
	if seconds, _ := strconv.ParseInt(*threshold, 10, 64); f.life != nil && *f.life >= 0 && *f.life < seconds { // digits
		expiry = new(*f.life / 60)
	} else if !strings.HasPrefix(f.Password, "md5") {
		return nil
	}
	w := &control.PasswordWarnings{Expiry: expiry, Settings: map[string]string{}}
	for _, name := range []string{control.ClientMinMessages, control.MD5PasswordWarnings} {
		if value, has := defaults[name]; has {
			w.Settings[name] = value
		} else if server := all[name].value; server != nil {
			w.Settings[name] = *server
		}
	}
	return w
}
