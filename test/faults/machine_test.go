package faults_test

import (
	"fmt"
	"testing"

	"github.com/prometheus/procfs"

	"holdfast/internal/tools/testkit"
)

// watchMachine returns a description of how all cores have spent the time since. Nothing else
// can show afterwards whether clients that fell behind had a starved machine.
func watchMachine(t *testing.T) func() string {
	read := func() (busy, stolen, disk, idle float64) {
		proc, err := procfs.NewDefaultFS()
		testkit.Must(t, err)
		stat, err := proc.Stat()
		testkit.Must(t, err)
		c := stat.CPUTotal
		return c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ, c.Steal, c.Iowait, c.Idle
	}
	busy, stolen, disk, idle := read()
	return func() string {
		b, s, d, i := read()
		return fmt.Sprintf("The machine's CPU seconds: %.0f busy, %.0f stolen, %.0f waiting for the disk, %.0f idle", b-busy, s-stolen, d-disk, i-idle)
	}
}
