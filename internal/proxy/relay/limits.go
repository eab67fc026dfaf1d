package relay

import (
	"cmp"
	"slices"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// The types of the empty messages that stand in the journal for one that was too large.
const (
	oversizedSimple   = 0xfe
	oversizedExtended = 0xff
)

// skipOversized replaces the next message, of n bytes, with one that will be
// refused, and returns that. If no request can be failed for it, it ends the session.
func (s *Session) skipOversized(n int, why *wire.Error) []byte {
	w := s.w
	rest := w.unread()
	var standIn []byte
	switch kind := rest[0]; {
	case !w.flight.Copying() && (kind == wire.Query || kind == wire.FunctionCall):
		standIn = wire.Begin(nil, oversizedSimple)
	case !w.flight.Copying() && (kind == wire.Parse || kind == wire.Bind):
		standIn = wire.Begin(nil, oversizedExtended)
	default:
		s.end(why)
		return nil
	}
	arrived := min(n, len(rest))
	s.toDrop, w.oversized = n-arrived, why
	w.journal.In = slices.Concat(w.journal.In[:w.Pos()], standIn, rest[arrived:])
	return standIn
}

// whyOversized allows for a client that sends such a type itself.
func (s *Session) whyOversized() *wire.Error { return cmp.Or(s.w.oversized, s.r.errOversized()) }

func (r *Relay) errOversized() *wire.Error {
	return failure.Limit("the size of the message in bytes", r.cfg.MaxMessage)
}

// longestSettingName bounds what outlives a session: backends, databases and the relay remember the names that it has used.
const longestSettingName = 1024

func (s *Session) hasOverlongName(stmts []effects.Statement, bind []byte) bool {
	overlong := func(setting effects.Setting) bool {
		length := len(setting.Name) + len(setting.Prefix)
		if setting.Param > 0 && len(bind) > 0 {
			value, _ := exchange.BoundValue(bind, setting.Param)
			length += len(value)
		}
		return length > longestSettingName
	}
	for i := range stmts {
		if slices.ContainsFunc(stmts[i].Gets, overlong) || slices.ContainsFunc(stmts[i].Sets, overlong) {
			return true
		}
	}
	return false
}

// roomForSettings refuses statements that could take the session past its limit.
func (s *Session) roomForSettings(stmts []effects.Statement, bind []byte) bool {
	limit, most := s.r.cfg.MaxSettings, s.settings.Len()+s.w.delta.Len()
	for i := range stmts {
		most += len(stmts[i].Sets)
	}
	if most <= limit {
		return true
	}
	added := map[string]bool{}
	add := func(name string) {
		if value, _ := s.settings.Get(name); !session.Valued(value) && name != "" && session.Lasting(name) {
			added[name] = true
		}
	}
	for i := range stmts {
		for _, set := range stmts[i].Sets {
			if name, _ := s.outline().SettingName(set, bind); !set.Local {
				add(name)
			}
		}
	}
	if len(added) == 0 {
		return true
	}
	for c := range s.w.delta.Each(session.Assigned) {
		add(c.Name)
	}
	room := s.settings.Count()+len(added) <= limit
	if !room {
		s.refuse(failure.Limit("the number of settings", limit))
	}
	return room
}
