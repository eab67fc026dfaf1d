package engine

import (
	"os"
	"strings"
)

// Host is equal for processes that share a running kernel and its mounts. It is empty if /proc does not tell.
func Host() string {
	boot, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	mounts, mountsErr := os.Readlink("/proc/self/ns/mnt")
	if bootErr != nil || mountsErr != nil {
		return ""
	}
	return strings.TrimSpace(string(boot)) + " " + mounts
}
