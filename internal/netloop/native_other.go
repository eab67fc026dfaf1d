//go:build !linux

package netloop

var newNativeDriver = newPortableDriver
