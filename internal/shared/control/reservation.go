package control

import "time"

// PathReserve takes a Reservation, and answers whether it is granted.
const PathReserve = "reserve"

const (
	// ReservationLife is how long a proxy may rely on a Reservation, from when it asked.
	ReservationLife = 10 * time.Second
	// MinSpan and MaxSpan bound a Reservation's Span.
	MinSpan, MaxSpan = 1 << 6, 1 << 16
)

// Reservation has any later primary bring a sequence as far as a Floor, and then move it on
// by Span, before it serves. So a value within Span of the Floor may be shown at once.
type Reservation struct {
	Database string
	Sequence uint32
	Span     int64 // in values, not in draws
	Floor    Floor `json:",omitzero"`
}

// Floor is a value that a sequence has reached. A later primary has it behind there only after a setval.
type Floor struct {
	File     uint32 // the sequence's file number, which a restart changes; zero if there is no floor
	Value    int64
	Descends bool
}

// To returns how far a value is past the floor, or false if it is behind.
func (f Floor) To(value int64) (distance uint64, reached bool) {
	if f.Descends {
		return uint64(f.Value - value), value <= f.Value
	}
	return uint64(value - f.Value), value >= f.Value
}

// Covers reports whether r takes the sequence at least as far as the other does.
func (r Reservation) Covers(other Reservation) bool {
	ahead, reached := r.Floor.To(other.Floor.Value)
	return r.Database == other.Database && r.Sequence == other.Sequence && r.Floor.File == other.Floor.File &&
		r.Span >= other.Span && (!reached || ahead == 0)
}
