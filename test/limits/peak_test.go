package limits

import (
	"encoding/binary"
	"fmt"
	"os"
	"strings"
	"testing"

	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

// checkPeak holds the most memory that the proxy's processes have ever had resident against a bound.
// A page that several of them have, as of the program itself, takes memory once and counts once.
func checkPeak(t *testing.T, proxy local.ProxyInfo, bound int) {
	var total, repeated int
	seen := map[filePage]bool{}
	for _, pid := range local.ProxyPIDs(proxy.Config) {
		for page := range residentFilePages(t, pid) {
			if seen[page] {
				repeated += os.Getpagesize()
			}
			seen[page] = true
		}
		_, rest, _ := strings.Cut(readProc(t, pid, "status"), "VmHWM:")
		var kibibytes int
		_, err := fmt.Sscan(rest, &kibibytes)
		testkit.Must(t, err)
		total += kibibytes << 10
	}
	total -= repeated
	t.Logf("the proxy's peak was %d MiB, of which its processes share %d", total/mebibyte, repeated/mebibyte)
	if total <= 0 || total > bound {
		t.Errorf("that is above %d MiB", bound/mebibyte)
	}
}

type filePage struct {
	device        string
	inode, number uint64
}

// residentFilePages returns the pages of files that a process has in memory, without those of which it has a copy of its own.
func residentFilePages(t *testing.T, pid int) map[filePage]bool {
	const entrySize, presentAndOfFile = 8, 1<<63 | 1<<61 // see proc_pid_pagemap(5)
	pagemap, err := os.Open(fmt.Sprintf("/proc/%d/pagemap", pid))
	testkit.Must(t, err)
	defer pagemap.Close()
	pages, size := map[filePage]bool{}, uint64(os.Getpagesize())
	for line := range strings.Lines(readProc(t, pid, "maps")) {
		var from, to, offset, inode uint64
		var access, device string
		_, err := fmt.Sscanf(line, "%x-%x %s %x %s %d", &from, &to, &access, &offset, &device, &inode)
		if testkit.Must(t, err); inode == 0 {
			continue
		}
		entries := make([]byte, (to-from)/size*entrySize)
		_, err = pagemap.ReadAt(entries, int64(from/size*entrySize))
		testkit.Must(t, err)
		for i := range (to - from) / size {
			if binary.NativeEndian.Uint64(entries[i*entrySize:])&presentAndOfFile == presentAndOfFile {
				pages[filePage{device, inode, offset/size + i}] = true
			}
		}
	}
	return pages
}

func readProc(t *testing.T, pid int, name string) string {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, name))
	testkit.Must(t, err)
	return string(text)
}
