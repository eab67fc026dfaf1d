package settings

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

// FactsForHash returns what must be asked to know it. unsure says that the transaction may have left something, or has outlived a backend.
func (c *Scope) FactsForHash(unsure bool) probe.Facts {
	b := c.Given
	if b.storing.own = c.Host.Eager().Storing; c.Pin != 0 || c.Stale || unsure ||
		len(c.Doubts.Computed()) > 0 || c.Backend.MayHaveAnySetting() || c.Delta.Touches(eager.IsStoring) {
		b.storing.own = 0
	}
	if b.storingHash = c.Shared.storingHashes[b.storing]; b.storingHash != nil {
		return probe.LoadedAt
	}
	return probe.LoadedAt | probe.SettingsHash
}

// GotLoadedAt takes that time, and the hash if it follows in the row. It returns the hash, if that is known now.
func (b *Given) GotLoadedAt(at, hash []byte, a *Attempt, class *Shared) (_ []byte, known bool) {
	const most = 4096
	if len(at) != len(b.storing.loadedAt) {
		return nil, false
	}
	reloaded := b.storing.loadedAt != [8]byte(at)
	switch b.storing.loadedAt = [8]byte(at); {
	case hash == nil && reloaded:
		a.owesHash = true
		return nil, false
	case hash == nil:
		hash = b.storingHash
	case b.storing.own != 0:
		if class.storingHashes == nil {
			class.storingHashes = map[storingKey][]byte{}
		}
		bounded.Put(class.storingHashes, most, b.storing, slices.Clone(hash))
	}
	return hash, true
}

// OwedHash returns that fact once, if a reload has outdated the hash that was kept.
func (a *Attempt) OwedHash() probe.Facts {
	if !a.owesHash {
		return 0
	}
	a.owesHash = false
	return probe.SettingsHash
}
