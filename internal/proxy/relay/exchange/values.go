package exchange

import "holdfast/internal/shared/wire"

// Parameters returns a reader at the count of a Bind's values.
func Parameters(bind []byte) wire.Reader {
	body := wire.Body(bind)
	body.String()
	body.String()
	body.Bytes(2 * body.Uint16())
	return body
}

// BoundValue returns a parameter, counted from 1, or nil if the Bind will fail for lack of it.
func BoundValue(bind []byte, param int) (value []byte, binary bool) {
	values := Parameters(bind)
	if param > values.Uint16() {
		return nil, false
	}
	for range param - 1 {
		values.Value()
	}
	formats := wire.Body(bind)
	formats.String()
	formats.String()
	for range min(formats.Uint16(), param) {
		binary = formats.Uint16() != 0
	}
	return values.Value(), binary
}

// IsTrue reads a boolean in binary.
func IsTrue(value []byte) bool { return len(value) == 1 && value[0] != 0 }
