package wire_test

import (
	"bytes"
	"strings"
	"testing"

	"holdfast/internal/shared/wire"
)

// FuzzReader takes fields in an order that the fuzzer chooses.
func FuzzReader(f *testing.F) {
	f.Add(wire.AppendText(nil, wire.Query, "select 1"), []byte{0, 0})
	f.Add([]byte("B\x00\x00\x00\x12\x00\x00\x00\x01\xff\xff\xff\xff\x7f\xff\xff\xff"), []byte{0, 1, 2, 4, 4})
	f.Add([]byte("E\x80\x00\x00\x00"), []byte{3})
	f.Fuzz(func(t *testing.T, msg, steps []byte) {
		size := wire.Size(msg)
		if (size == 0) != (len(msg) < wire.HeaderSize) || size < -1 || size > 0 && size < wire.HeaderSize {
			t.Fatalf("Size is %d for %d bytes", size, len(msg))
		}
		if size == 0 {
			return
		}
		_ = wire.ParseError(msg)
		r := wire.Body(msg)
		takers := []func(){func() { _ = r.String() }, func() { r.Byte() }, func() { r.Uint16() }, func() { r.Int32() }, func() { r.Value() }}
		for _, step := range steps {
			before := r
			takers[int(step)%len(takers)]()
			if !bytes.HasSuffix(before.Rest, r.Rest) || before.Short && !r.Short || !r.Short && len(r.Rest) == len(before.Rest) {
				t.Fatalf("step %d went from %+v to %+v", step, before, r)
			}
		}
	})
}

func FuzzErrorRoundTrip(f *testing.F) {
	f.Add("08007", "the outcome is unknown", "", "Check first.")
	f.Fuzz(func(t *testing.T, code, message, detail, hint string) {
		clean := strings.NewReplacer("\x00", "").Replace
		sent := wire.Error{Severity: wire.SeverityError, Code: clean(code), Message: clean(message), Detail: clean(detail), Hint: clean(hint)}
		msg := sent.Append(nil)
		if got := wire.ParseError(msg); *got != sent || wire.Size(msg) != len(msg) {
			t.Fatalf("sent %+v, got %+v", sent, *got)
		}
	})
}
