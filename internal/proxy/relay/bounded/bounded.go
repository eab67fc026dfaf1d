// Package bounded keeps a cache from growing with what clients send.
package bounded

// Put puts a value into a cache that holds at most limit, and returns it.
// A full cache loses an arbitrary entry, so clients cannot make it grow.
func Put[K comparable, V any](cache map[K]V, limit int, key K, value V) V {
	if _, replaces := cache[key]; !replaces && len(cache) >= limit {
		for victim := range cache {
			delete(cache, victim)
			break
		}
	}
	cache[key] = value
	return value
}
