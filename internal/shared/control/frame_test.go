package control

import (
	"bytes"
	"reflect"
	"testing"
	"time"
)

var exampleFrontier = Frontier{Epoch: 3, Fresh: 90, Safe: 80, Lease: time.Second, Catalog: 5, Replicas: []Replica{{"db2", 70}, {"db3", 60}}}

func TestAFrontierIsReadWholeOrNotAtAll(t *testing.T) {
	frame := AppendFrontier(nil, &exampleFrontier)
	var f Frontier
	for n := range len(frame) {
		if got, err := ParseFrontier(frame[:n], &f); got != 0 || err != nil {
			t.Fatalf("%d of %d bytes gave %d, %v", n, len(frame), got, err)
		}
	}
	allocations := testing.AllocsPerRun(10, func() {
		if n, err := ParseFrontier(frame, &f); n != len(frame) || err != nil {
			t.Fatalf("the whole frame gave %d, %v", n, err)
		}
	})
	if !reflect.DeepEqual(f, exampleFrontier) || allocations != 0 {
		t.Errorf("read %+v, with %v allocations", f, allocations)
	}
}

func FuzzParseFrontier(f *testing.F) {
	f.Add(AppendFrontier(nil, &exampleFrontier))
	f.Add([]byte{0, 0, 0, 1})
	flagged := AppendFrontier(nil, &Frontier{})
	flagged[replyHeaderSize-1] = 0xff
	f.Add(flagged)
	var all Frontier
	_, _ = ParseFrontier(flagged, &all)
	knownFlags := AppendFrontier(nil, &all)[replyHeaderSize-1]
	f.Fuzz(func(t *testing.T, p []byte) {
		var read Frontier
		n, err := ParseFrontier(p, &read)
		if err != nil || n == 0 {
			return
		}
		written := AppendFrontier(nil, &read)
		written[replyHeaderSize-1] |= p[replyHeaderSize-1] &^ knownFlags // the others are ignored
		if !bytes.Equal(written, p[:n]) {
			t.Errorf("%x was read as %+v", p[:n], read)
		}
	})
}

func FuzzParseFrontierRequest(f *testing.F) {
	f.Add(AppendFrontierRequest(nil, FrontierRequest{Catalog: 1, Demand: 2, Waiting: true}))
	f.Fuzz(func(t *testing.T, p []byte) {
		var read, again FrontierRequest
		if n := ParseFrontierRequest(p, &read); n > len(p) || n > 0 && (ParseFrontierRequest(AppendFrontierRequest(nil, read), &again) != n || again != read) {
			t.Errorf("%x was read as %+v", p, read)
		}
	})
}

func TestAFrontierTravelsWithAndWithoutHold(t *testing.T) {
	for _, hold := range []bool{false, true} {
		want, got := exampleFrontier, Frontier{}
		if want.Hold = hold; hold {
			want.Written, want.AsyncBelow = 95, 99
		}
		if _, err := ParseFrontier(AppendFrontier(nil, &want), &got); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%+v was read as %+v, %v", want, got, err)
		}
	}
}
