package relay

import "github.com/zeebo/xxh3"

// remember puts a value into a cache that holds at most limit, and returns it.
// A full cache loses an arbitrary entry, so clients cannot make it grow.
func remember[K comparable, V any](cache map[K]V, limit int, key K, value V) V {
	if _, replaces := cache[key]; !replaces && len(cache) >= limit {
		for victim := range cache {
			delete(cache, victim)
			break
		}
	}
	cache[key] = value
	return value
}

// recentTexts has the latest text for each value of a hash. Most texts may come
// only once, and a map would spend a microsecond on each of those.
type recentTexts [8192]string

// shareText returns text as a string, which is the same memory for texts that come often.
func (r *Relay) shareText(text []byte) string {
	const maxLength = 128
	if len(text) > maxLength {
		return string(text)
	}
	recent := &r.texts[xxh3.Hash(text)%uint64(len(r.texts))]
	if *recent != string(text) {
		*recent = string(text)
	}
	return *recent
}
