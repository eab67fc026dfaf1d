package checkpoint

import "encoding/binary"

// AppendUint appends a number for Reader.Uint.
func AppendUint[T ~int | ~int64 | ~uint8 | ~uint32 | ~uint64](dst []byte, n T) []byte {
	return binary.AppendUvarint(dst, uint64(n))
}

// AppendBytes appends text for Reader.Bytes or Reader.Text.
func AppendBytes[T string | []byte](dst []byte, text T) []byte {
	return append(AppendUint(dst, len(text)), text...)
}

// AppendTexts appends a list for Reader.Texts.
func AppendTexts(dst []byte, texts []string) []byte {
	dst = AppendUint(dst, len(texts))
	for _, text := range texts {
		dst = AppendBytes(dst, text)
	}
	return dst
}

// AppendFlags appends up to 64 for Reader.Flags.
func AppendFlags(dst []byte, flags ...bool) []byte {
	var all uint64
	for i, set := range flags {
		if set {
			all |= 1 << i
		}
	}
	return AppendUint(dst, all)
}

// AppendShared appends a name for Reader.Shared.
func AppendShared(dst []byte, v Shared) []byte {
	return binary.LittleEndian.AppendUint32(AppendUint(AppendUint(dst, v.at), v.length), v.sum)
}

// Reader takes those values in their order. Past the end it returns zeros, and Err says so.
type Reader struct {
	rest  []byte
	short bool
}

// NewReader returns one whose results refer to data.
func NewReader(data []byte) *Reader { return &Reader{rest: data} }

// More reports whether there is anything left.
func (r *Reader) More() bool { return len(r.rest) > 0 }

// Rest takes it.
func (r *Reader) Rest() []byte { return r.take(uint64(len(r.rest))) }

// Err returns ErrDamaged if a value was cut short.
func (r *Reader) Err() error {
	if r.short {
		return ErrDamaged
	}
	return nil
}

func (r *Reader) take(n uint64) (taken []byte) {
	if n > uint64(len(r.rest)) {
		r.rest, r.short = nil, true
	} else if n > 0 {
		taken, r.rest = r.rest[:n:n], r.rest[n:]
	}
	return taken
}

func (r *Reader) fixed() uint32 {
	if p := r.take(4); p != nil {
		return binary.LittleEndian.Uint32(p)
	}
	return 0
}

// Uint takes a number.
func (r *Reader) Uint() uint64 {
	n, size := binary.Uvarint(r.rest)
	if size <= 0 {
		r.rest, r.short = nil, true
		return 0
	}
	r.rest = r.rest[size:]
	return n
}

// Count takes the number of values that follow.
func (r *Reader) Count() int {
	n := r.Uint()
	if n > uint64(len(r.rest)) {
		r.rest, r.short = nil, true
		return 0
	}
	return int(n)
}

// Bytes takes text, and gives nil for none.
func (r *Reader) Bytes() []byte { return r.take(r.Uint()) }

// Text takes a copy of text.
func (r *Reader) Text() string { return string(r.Bytes()) }

// Texts takes a list.
func (r *Reader) Texts() (texts []string) {
	for range r.Count() {
		texts = append(texts, r.Text())
	}
	return texts
}

// Flags takes flags.
func (r *Reader) Flags(flags ...*bool) {
	all := r.Uint()
	for i, flag := range flags {
		*flag = all&(1<<i) != 0
	}
}

// Shared takes the name of a shared value.
func (r *Reader) Shared() Shared { return Shared{uint32(r.Uint()), uint32(r.Uint()), r.fixed()} }
