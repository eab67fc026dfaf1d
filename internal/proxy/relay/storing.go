package relay

import (
	"slices"

	"holdfast/internal/proxy/relay/bounded"
	"holdfast/internal/proxy/relay/eager"
	"holdfast/internal/shared/probe"
)

// The hash of probe.StoringSettings costs the server a tenth of a short block. But it follows from the session's own values of
// those and from when the backend last loaded its configuration. So it is kept by those, and a first write asks only for that time.

// storingKey decides the hash. Either part is zero if it is not known.
type storingKey struct {
	loadedAt [8]byte
	own      uint64
}

// factsForHash returns what must be asked to know it.
func (s *Session) factsForHash() probe.Facts {
	w, b := s.w, s.backend
	if b.storing.own = s.eagerSettings().Storing; s.pin != 0 || w.stale || w.history.Recovered() || w.flags&lasting != 0 ||
		len(w.doubts.Computed()) > 0 || b.reuse.MayHaveAnySetting() || w.delta.Touches(eager.IsStoring) {
		b.storing.own = 0
	}
	if b.storingHash = s.class.storingHashes[b.storing]; b.storingHash != nil {
		return probe.LoadedAt
	}
	return probe.LoadedAt | probe.SettingsHash
}

// gotLoadedAt takes that time, and the hash if it follows in the row.
func (s *Session) gotLoadedAt(at, hash []byte) {
	const most = 4096
	b, c := s.backend, s.class
	if len(at) != len(b.storing.loadedAt) {
		return
	}
	reloaded := b.storing.loadedAt != [8]byte(at)
	switch b.storing.loadedAt = [8]byte(at); {
	case hash == nil && reloaded:
		s.w.own |= owesSettings
		return
	case hash == nil:
		hash = b.storingHash
	case b.storing.own != 0:
		if c.storingHashes == nil {
			c.storingHashes = map[storingKey][]byte{}
		}
		bounded.Put(c.storingHashes, most, b.storing, slices.Clone(hash))
	}
	s.gotWriteSettings(hash)
}

// owedSettings returns that fact once, if a reload has outdated the hash that was kept.
func (w *work) owedSettings() probe.Facts {
	if !w.own.has(owesSettings) {
		return 0
	}
	w.own &^= owesSettings
	return probe.SettingsHash
}
