package local

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// FreeSegment removes the System V memory segment that a killed PostgreSQL left.
// Only another start in the same folder would reuse it, and once a machine has a
// few thousand, no server can start.
func FreeSegment(dataDir string) {
	const pidLine, segmentLine = 0, 6
	text, _ := os.ReadFile(filepath.Join(dataDir, "postmaster.pid")) // absent after an orderly stop
	lines := strings.Split(string(text), "\n")
	if len(lines) <= segmentLine {
		return
	}
	var pid int32
	var key uint64
	var id int
	if _, err := fmt.Sscan(lines[pidLine]+" "+lines[segmentLine], &pid, &key, &id); err != nil {
		return
	}
	// The file may be older than the machine's start, and the id another program's.
	var segment unix.SysvShmDesc
	if _, err := unix.SysvShmCtl(id, unix.IPC_STAT, &segment); err == nil && segment.Cpid == pid && segment.Nattch == 0 {
		_, _ = unix.SysvShmCtl(id, unix.IPC_RMID, nil) // at worst it stays
	}
}
