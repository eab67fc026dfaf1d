package engine

import (
	"time"

	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"
)

const (
	// A device that does this much in a second is slow for its load, if it is slow.
	busyRequests, busyBytes = 100, 4 << 20

	sectorSize = 512
	// The rates are taken over at least shortestWindow, and a reading is too old after longestWindow.
	shortestWindow, longestWindow = 100 * time.Millisecond, 5 * time.Second
)

// Device tells a block device that has much to do from one that is failing. The zero value is ready.
type Device struct {
	at                time.Time
	requests, sectors uint64
	busy              bool
}

// Busy reports whether the device under dir has done much over the last calls. A file system that has none never has.
func (d *Device) Busy(dir string) bool {
	requests, sectors := deviceWork(dir)
	switch window := time.Since(d.at); {
	case window > longestWindow:
		*d = Device{at: time.Now(), requests: requests, sectors: sectors, busy: d.busy && window < 2*longestWindow}
	case window >= shortestWindow:
		d.busy = float64(requests-d.requests) >= busyRequests*window.Seconds() || float64(sectors-d.sectors)*sectorSize >= busyBytes*window.Seconds()
	}
	return d.busy
}

func deviceWork(dir string) (requests, sectors uint64) {
	var stat unix.Stat_t
	devices, err := blockdevice.NewDefaultFS()
	if err != nil || unix.Stat(dir, &stat) != nil {
		return 0, 0
	}
	all, _ := devices.ProcDiskstats() // as if it had no device
	for _, device := range all {
		if unix.Mkdev(device.MajorNumber, device.MinorNumber) == stat.Dev {
			return device.ReadIOs + device.WriteIOs, device.ReadSectors + device.WriteSectors
		}
	}
	return 0, 0
}
