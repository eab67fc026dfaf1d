package takeover

import (
	"reflect"
	"testing"
	"time"

	"holdfast/internal/proxy/checkpoint"
	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

// fillIn gives each part of a value another content that is not zero.
func fillIn(v reflect.Value, n *uint8) {
	*n++
	v = reflect.NewAt(v.Type(), v.Addr().UnsafePointer()).Elem() // so that it can be set, though it is not exported
	switch {
	case v.Type() == reflect.TypeFor[time.Time]():
		v.Set(reflect.ValueOf(time.UnixMicro(int64(*n))))
	case v.Type() == reflect.TypeFor[*wire.Error]():
		v.Set(reflect.ValueOf(&wire.Error{Message: string(rune(*n)), Cause: string(replay.WorkerDied)}))
	case v.Type() == reflect.TypeFor[*block.Savepoint]():
		v.Set(reflect.ValueOf(&block.Savepoint{Name: string(rune(*n)), Outer: &block.Savepoint{Name: "outer"}}))
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			fillIn(v.Field(i), n)
		}
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fillIn(v.Index(0), n)
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	default:
		v.Set(reflect.ValueOf(*n).Convert(v.Type()))
	}
}

func TestEveryFieldOfProgressIsEncoded(t *testing.T) {
	var want, got Progress
	fillIn(reflect.ValueOf(&want).Elem(), new(uint8))
	want.Doubt = control.Doubt{Backend: want.Doubt.Backend, Token: want.Doubt.Token, From: want.Doubt.From} // the rest is for a replay
	r := checkpoint.NewReader(want.append(nil))
	if got.read(r); r.Err() != nil || r.More() || !reflect.DeepEqual(got, want) {
		t.Errorf("wrote\n%+v, and read\n%+v (%v)", want, got, r.Err())
	}
}
