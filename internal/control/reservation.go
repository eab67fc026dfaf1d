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

// Reservation has any later primary move a sequence on by Span before it serves. So a
// value may be shown at once if it is within Span of one that the quorum's log has.
type Reservation struct {
	Database string
	Sequence uint32
	Span     int64 // in values, not in draws
	// File is the sequence's file number. An ALTER SEQUENCE changes it, and the agent then checks again that the values can be spared.
	File uint32 `json:",omitempty" db:"-"`
}
