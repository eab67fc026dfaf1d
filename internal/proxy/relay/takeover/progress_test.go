package takeover

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"reflect"
	"testing"
	"time"

	"holdfast/internal/proxy/checkpoint"
	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
	"holdfast/internal/tools/testkit"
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

// releasedProgress was written by commit ea48181. It has a value in every field, but for six flags.
const releasedProgress = "a7dff67f0100000107000000090a010000012d0000001f1d270121222301292a01012b01056f75746572001f0c160110111201181901011a01056f7574657200" +
	"013901013b01013d01470149014c484a4b4e4f01000001660000000174017601016c01016e41424301700801013f"

func TestProgressHasTheBytesOfTheRelease(t *testing.T) {
	released, err := hex.DecodeString(releasedProgress)
	testkit.Must(t, err)
	var p Progress
	r := checkpoint.NewReader(released)
	if p.read(r); r.Err() != nil || r.More() || !bytes.Equal(p.append(nil), released) {
		t.Errorf("read %+v (%v), and wrote %x", p, r.Err(), p.append(nil))
	}
	if p.Torn || p.Cut || p.Owed || p.Proven || p.Cancelled || p.RolledBack || !p.Marked || !p.Restarts || !p.Replied || !p.Uncovered {
		t.Errorf("the flags have moved: %+v", p)
	}
	got := fmt.Sprintf("%q %d %d %q %d %v", p.Doubt.Token, p.Live.Unread, p.Doubt.Backend.PID, p.Reply, p.Began.UnixMicro(), p.Drawn)
	if want := `"L" 29 74 "t" 65 [57]`; got != want {
		t.Errorf("read %s, and not %s", got, want)
	}
}
