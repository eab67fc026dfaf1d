package checkpoint

import "time"

// AppendTime adds a time of day, in microseconds. It may be zero.
func AppendTime(dst []byte, at time.Time) []byte {
	return AppendUint(dst, max(0, at.UnixMicro()))
}

// Time reads what AppendTime has added.
func (r *Reader) Time() time.Time {
	if n := r.Uint(); n != 0 {
		return time.UnixMicro(int64(n))
	}
	return time.Time{}
}
