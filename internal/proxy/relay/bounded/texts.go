package bounded

import "github.com/zeebo/xxh3"

// Texts has the latest text for each value of a hash. Most texts may come
// only once, and a map would spend a microsecond on each of those.
type Texts [8192]string

// Share returns text as a string, which is the same memory for texts that come often.
func (t *Texts) Share(text []byte) string {
	const maxLength = 128
	if len(text) > maxLength {
		return string(text)
	}
	recent := &t[xxh3.Hash(text)%uint64(len(t))]
	if *recent != string(text) {
		*recent = string(text)
	}
	return *recent
}
