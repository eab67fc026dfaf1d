package trail

import (
	"encoding/binary"
	"errors"

	"holdfast/internal/shared/control"
)

// Format is what the layout of a server's log depends on.
type Format struct {
	Page, Segment uint64 // in bytes
	Major         int
}

// The sizes and codes are those of PostgreSQL's xlog_internal.h, xlogrecord.h, xact.h and sinval.h.
const (
	shortPageHeader, longPageHeader = 24, 40
	recordHeader, alignment         = 24, 8
	continuesRecord                 = 1

	xlogManager, xactManager = 0, 1
	switchSegment            = 0x40

	operation, commit, commitPrepared, hasFlags = 0x70, 0x00, 0x30, 0x80

	hasDatabase, hasSubtransactions, hasFiles, hasMessages, hasPrepared, hasDroppedStatistics = 1, 2, 4, 8, 16, 256

	messageSize = 16

	relationMessage, fileMessage, snapshotMessage, lastMessage = -2, -3, -5, -6
)

var (
	errLayout = errors.New("the log is not laid out as expected")
	order     = binary.NativeEndian
)

// records splits a log into records, and keeps only the bytes of commits.
type records struct {
	Format
	at      control.LSN // of the next byte that it needs
	last    control.LSN // where the latest record began; zero before the first
	record  []byte      // its header, and the rest if it is a commit
	missing uint64      // bytes of it; zero between records
}

// read takes the bytes from at, which end at a page's or a record's end, and no later than their segment does.
func (r *records) read(data []byte, committed func(commitRecord)) error {
	from := r.at
	for end := from + control.LSN(len(data)); r.at < end; {
		inPage := uint64(r.at) % r.Page
		rest := data[r.at-from : min(end, r.at+control.LSN(r.Page-inPage))-from]
		var err error
		if inPage == 0 {
			err = r.takePageHeader(rest)
		} else {
			err = r.takePart(rest, committed)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *records) takePageHeader(page []byte) error {
	if len(page) < shortPageHeader || control.LSN(order.Uint64(page[8:])) != r.at || (order.Uint16(page[2:])&continuesRecord != 0) != (r.missing > 0) {
		return errLayout
	}
	if uint64(r.at)%r.Segment == 0 {
		r.at += longPageHeader
	} else {
		r.at += shortPageHeader
	}
	return nil
}

// takePart takes a record's header or its body, as far as that is in one page.
func (r *records) takePart(rest []byte, committed func(commitRecord)) error {
	previous := r.last
	if r.missing == 0 {
		if len(rest) < alignment || order.Uint32(rest) < recordHeader {
			return errLayout
		}
		r.record, r.missing = r.record[:0], uint64(order.Uint32(rest))
		r.last = r.at
		if len(rest) >= recordHeader && previous != 0 && control.LSN(order.Uint64(rest[8:])) != previous {
			return errLayout
		}
	}
	n := min(uint64(len(rest)), r.missing)
	if len(r.record) < recordHeader {
		n = min(n, uint64(recordHeader-len(r.record)))
		r.record = append(r.record, rest[:n]...)
	} else if r.isCommit() {
		r.record = append(r.record, rest[:n]...)
	}
	if r.at, r.missing = r.at+control.LSN(n), r.missing-n; r.missing > 0 {
		return nil
	}
	r.at = roundUp(r.at, alignment)
	if info, manager := r.record[16], r.record[17]; manager == xlogManager && info&0xf0 == switchSegment {
		r.at = roundUp(r.at, r.Segment)
	}
	if !r.isCommit() {
		return nil
	}
	c, err := r.parseCommit()
	if err == nil {
		committed(c)
	}
	return err
}

func roundUp(at control.LSN, unit uint64) control.LSN {
	return control.LSN((uint64(at) + unit - 1) / unit * unit)
}

func (r *records) isCommit() bool {
	kind := r.record[16] & operation
	return r.record[17] == xactManager && (kind == commit || kind == commitPrepared)
}

// commitRecord has bytes that are good until the next record is read.
type commitRecord struct {
	xid             uint32
	subtransactions []byte
	messages        []byte
}

// fields takes a record apart. Beyond the end it gives zeros.
type fields struct {
	rest  []byte
	short bool
}

func (f *fields) take(n int) (taken []byte) {
	if n > len(f.rest) {
		f.short = true
		return make([]byte, min(n, alignment))
	}
	taken, f.rest = f.rest[:n], f.rest[n:]
	return taken
}

func (f *fields) number() uint32 { return order.Uint32(f.take(4)) }

func (r *records) parseCommit() (c commitRecord, err error) {
	const topXID, origin, longData, shortData = 252, 253, 254, 255
	f := fields{rest: r.record[recordHeader:]}
	for length := -1; length != len(f.rest); {
		switch id := f.take(1)[0]; {
		case length >= 0:
			return c, errLayout
		case id == topXID:
			f.take(4)
		case id == origin:
			f.take(2)
		case id == longData:
			length = int(f.number())
		case id == shortData:
			length = int(f.take(1)[0])
		default:
			return c, errLayout
		}
	}
	var flags uint32
	if f.take(8); r.record[16]&hasFlags != 0 { // its time comes first
		flags = f.number()
	}
	list := func(flag uint32, size int) []byte {
		if flags&flag == 0 {
			return nil
		}
		return f.take(int(f.number()) * size)
	}
	if flags&hasDatabase != 0 {
		f.take(8)
	}
	c.xid, c.subtransactions = order.Uint32(r.record[4:]), list(hasSubtransactions, 4)
	if list(hasFiles, 12); r.Major < 18 {
		list(hasDroppedStatistics, 12)
	} else {
		list(hasDroppedStatistics, 16)
	}
	if c.messages = list(hasMessages, messageSize); flags&hasPrepared != 0 {
		c.xid = f.number()
	}
	if f.short {
		return c, errLayout
	}
	return c, nil
}

// keyOf undoes the hash by which a catalog cache with one key knows a row, which is MurmurHash3's last step. For any other cache it gives a number that means nothing.
func keyOf(hash uint32) uint32 {
	hash ^= hash >> 16
	hash *= 0x7ed1b41d
	hash ^= hash>>13 ^ hash>>26
	hash *= 0xa5cb9243
	return hash ^ hash>>16
}
