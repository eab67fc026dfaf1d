package replay

import (
	"slices"
	"sync"
)

const (
	// KeptBuffer is the largest buffer that is kept for the next session's use.
	KeptBuffer = 16 << 10
	// roomSize holds a journal of the default size and what a client may send ahead.
	roomSize = 4<<20 + 512<<10
	// maxRooms may be in use at once, if they fit in a quarter of the cap on all journals.
	maxRooms = 8
)

// rooms are reused as the journals of large COPYs. Growing a new one each
// time costs more, in copying, clearing and collecting, than forwarding the data.
var rooms = sync.Pool{New: func() any { return new([roomSize]byte) }}

// Caps limits the bytes of one journal, and of all together.
type Caps struct{ Each, All int }

// Ledger counts what all the journals of a proxy hold.
type Ledger struct {
	Bytes int
	rooms int
}

// Journal is what a transaction is run again from: the client's own input since it
// began, and a digest of all that the client was given. The zero value is ready.
type Journal struct {
	// In is the input, of which the caller knows how much it has read. It is not
	// overwritten while the transaction may refer to it, so slices of it stay valid.
	In []byte
	digests

	store   []byte          // the memory that In starts from
	room    *[roomSize]byte // where it has moved for a large COPY
	bulk    []byte          // the input of a COPY of which nothing is kept
	charged int
	dropped bool
}

// Take adds input. unused says that nothing refers to the earlier input.
func (j *Journal) Take(p []byte, unused bool) {
	switch {
	case unused && len(j.In) == 0 && !j.Verifying() && len(p) <= KeptBuffer:
		j.store = append(j.store[:0], p...)
		j.In = j.store
	case len(j.In)+len(p) > cap(j.In):
		j.In = append(slices.Grow(j.In, len(j.In)+len(p)), p...) // append alone grows too slowly
		if cap(j.In) <= KeptBuffer {
			j.store = j.In // the next transaction is likely to be as long
		}
	default:
		j.In = append(j.In, p...)
	}
}

// TakeCopy is Take during a COPY. It returns the new place of the first byte that is unread.
func (j *Journal) TakeCopy(p []byte, unread int, l *Ledger, caps Caps) int {
	switch size := len(j.In) + len(p); {
	case j.dropped && len(j.In)-unread < len(p):
		j.bulk = append(append(j.bulk[:0], j.In[unread:]...), p...)
		j.In = j.bulk
		return 0
	case !j.dropped && j.room == nil && size > max(cap(j.In), 2*KeptBuffer) && size <= roomSize && l.rooms < min(maxRooms, caps.All/4/roomSize):
		l.rooms++
		j.room = rooms.Get().(*[roomSize]byte)
		j.In = append(j.room[:0], j.In...)
	}
	j.Take(p, false)
	return unread
}

// BeginCopy keeps a COPY out of the buffer of the last, which may hold the statements between them.
func (j *Journal) BeginCopy() { j.bulk = nil }

// MoveTo copies the input into an empty buffer that has more room.
func (j *Journal) MoveTo(buffer []byte) { j.In = append(buffer, j.In...) }

// Replace puts a message in the place of n bytes of the input.
func (j *Journal) Replace(at, n int, msg []byte) { j.In = slices.Concat(j.In[:at], msg, j.In[at+n:]) }

// EndWith cuts the input at a place, and adds a last message.
func (j *Journal) EndWith(at int, msg []byte) { j.In = append(j.In[:at:at], msg...) }

// Borrowed reports whether the input is in memory that another session will be given.
func (j *Journal) Borrowed() bool { return j.room != nil }

// Trim forgets the input before a place.
func (j *Journal) Trim(unread int) {
	if j.In = j.In[unread:]; len(j.In) == 0 {
		j.In = nil // an empty slice would keep all of its array
	}
}

// Charge counts the journal, with so many bytes of input and whatever else is kept for its replay, and reports whether it is within the caps.
func (j *Journal) Charge(kept int, l *Ledger, caps Caps) bool {
	size := kept + j.size()
	memory := size + max(0, cap(j.In)-len(j.In)-KeptBuffer) // room to grow counts against the total
	if memory <= j.charged {
		return size <= caps.Each
	}
	l.Bytes, j.charged = l.Bytes+memory-j.charged, memory
	return size <= caps.Each && l.Bytes <= caps.All
}

// Drop gives up the transaction's replay, and what it needed.
func (j *Journal) Drop(l *Ledger) {
	j.End(l)
	j.dropped = true
}

// Dropped reports whether it has been.
func (j *Journal) Dropped() bool { return j.dropped }

// End forgets a transaction that is over.
func (j *Journal) End(l *Ledger) {
	l.Bytes -= j.charged
	j.charged, j.dropped, j.bulk = 0, false, nil
	j.reset()
}

// Recycle returns an empty journal with this one's small buffers. Nothing may refer to the input any more.
func (j *Journal) Recycle(l *Ledger) Journal {
	if j.End(l); j.room != nil {
		l.rooms--
		rooms.Put(j.room)
	}
	return Journal{store: j.store, digests: j.digests}
}

// Size returns the memory that it holds, in bytes.
func (j *Journal) Size() int { return cap(j.In) + j.size() }
