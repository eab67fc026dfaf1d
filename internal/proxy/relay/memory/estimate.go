package memory

import "holdfast/internal/proxy/session"

// Estimate adds what a session costs besides the bytes of its buffers: itself, and each entry of its lists, channel and setting.
func Estimate(bytes, entries, channels int, settings *session.Settings) int {
	const fixed, entry = 8 << 10, 96
	n := fixed + bytes + entry*(entries+4*channels)
	for name, value := range settings.All() {
		n += entry + len(name) + len(value)
	}
	return n
}
