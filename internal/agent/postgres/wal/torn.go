package wal

import (
	"encoding/binary"
	"os"

	"holdfast/internal/shared/cluster"
)

// The header of a log page, and the longer one at the start of a segment.
const (
	infoOffset      = 2
	timelineOffset  = 4
	addressOffset   = 8
	remainderOffset = 16
	pageSizeOffset  = 36
	longHeaderSize  = 40

	longHeaderFlag = 0x0002
)

type pageHeader [longHeaderSize]byte

func (h *pageHeader) number(offset int) uint64 { return uint64(binary.NativeEndian.Uint32(h[offset:])) }

// ReadHeader returns the header of the page at that address, unless the page
// has not been written: the file is missing, new, or recycled.
func (d *Dir) ReadHeader(timeline, address, segmentSize uint64) (h pageHeader, written bool) {
	file, err := os.Open(d.SegmentPath(timeline, cluster.LSN(address), segmentSize))
	if err != nil {
		return h, false
	}
	defer file.Close()
	_, err = file.ReadAt(h[:], int64(address%segmentSize))
	return h, err == nil && binary.NativeEndian.Uint64(h[addressOffset:]) == address
}

// CapTornRecord makes a detached standby give up a record that was cut off at
// the end of a segment, and reports whether there may have been one.
//
// PostgreSQL would wait for the rest of that record for ever, and ask even a new
// timeline for the next segment. That fails until the new primary has written so
// far, and then the standby acknowledges commits across a gap in its log. A next
// segment whose header says that it continues nothing sends the standby back to
// the start of the record. Whatever it streams later overwrites that header.
func (d *Dir) CapTornRecord(end cluster.Position, segmentSize uint64) (bool, error) {
	start := uint64(end.LSN) - uint64(end.LSN)%segmentSize
	header, written := d.ReadHeader(end.Epoch, start, segmentSize)
	for written {
		start += segmentSize
		if _, full := d.ReadHeader(end.Epoch, start-header.number(pageSizeOffset), segmentSize); !full {
			return false, nil
		}
		if _, written = d.ReadHeader(end.Epoch, start, segmentSize); !written {
			binary.NativeEndian.PutUint16(header[infoOffset:], longHeaderFlag)
			binary.NativeEndian.PutUint32(header[timelineOffset:], uint32(end.Epoch))
			binary.NativeEndian.PutUint64(header[addressOffset:], start)
			binary.NativeEndian.PutUint32(header[remainderOffset:], 0)
			segment := make([]byte, segmentSize)
			copy(segment, header[:])
			return true, d.Tools.Write(d.SegmentPath(end.Epoch, cluster.LSN(start), segmentSize), segment)
		}
	}
	return false, nil
}
