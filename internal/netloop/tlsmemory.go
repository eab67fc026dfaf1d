package netloop

import (
	"bytes"
	"crypto/tls"
	"reflect"
	"unsafe"
)

// A tls.Conn keeps its buffers for life, at the largest size that they have had,
// and offers no way to free them. That is 4 to 26 KB for each idle session. So
// the loop reaches into three of its private fields. None of them holds the keys
// or the state of the record layer, and a buffer is taken only while it is empty.
var (
	recordBuffer    = privateField[bytes.Buffer]("rawInput")
	handshakeBuffer = privateField[bytes.Buffer]("hand")
	// exporter serves ExportKeyingMaterial alone, and keeps the handshake's hash.
	exporter = privateField[func(string, []byte, int) ([]byte, error)]("ekm")
)

// maxSpareRecordBuffers are kept. More than one is in use only while records arrive in parts.
const maxSpareRecordBuffers = 64

// privateField returns a way to reach a field of a tls.Conn. With a release of
// Go that has no such field it yields a dummy, so that only the saving is lost.
func privateField[T any](name string) func(*tls.Conn) *T {
	field, ok := reflect.TypeFor[tls.Conn]().FieldByName(name)
	if !ok || field.Type != reflect.TypeFor[T]() || len(field.Index) != 1 {
		return func(*tls.Conn) *T { return new(T) }
	}
	return func(c *tls.Conn) *T { return (*T)(unsafe.Add(unsafe.Pointer(c), field.Offset)) }
}

// lendBuffer gives c a buffer for the records that it is about to read, if it has none.
func (l *Loop) lendBuffer(c *tls.Conn) {
	if b, last := recordBuffer(c), len(l.records)-1; b.Cap() == 0 && last >= 0 {
		*b, l.records[last], l.records = l.records[last], bytes.Buffer{}, l.records[:last]
	}
}

// takeBuffers takes those that are empty. c must have delivered all of its plaintext.
func (l *Loop) takeBuffers(c *tls.Conn) {
	if b := handshakeBuffer(c); b.Len() == 0 {
		*b = bytes.Buffer{} // certificates may point into it, so it is not reused
	}
	if b := recordBuffer(c); b.Len() == 0 {
		if b.Reset(); len(l.records) < maxSpareRecordBuffers {
			l.records = append(l.records, *b)
		}
		*b = bytes.Buffer{}
	}
}
