package relay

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

// shareText returns text as a string, which is the same memory for texts that come often.
func (r *Relay) shareText(text []byte) string {
	const maxTexts, maxLength = 8192, 128
	if shared, ok := r.texts[string(text)]; ok {
		return shared
	}
	own := string(text)
	if len(own) > maxLength {
		return own
	}
	return remember(r.texts, maxTexts, own, own)
}
