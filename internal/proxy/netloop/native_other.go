//go:build !linux

package netloop

var newNativeDriver = newPortableDriver

// setInherited has nothing to do, since the portable driver sets options on each connection.
func setInherited(int) error { return nil }
