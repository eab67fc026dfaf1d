package relay

import "github.com/zeebo/xxh3"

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
