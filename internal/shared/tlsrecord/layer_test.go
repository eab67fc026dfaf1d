package tlsrecord

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"maps"
	"slices"
	"testing"
)

const (
	with13 = tls.TLS_AES_128_GCM_SHA256
	with12 = tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256
)

func random(n int) []byte {
	p := make([]byte, n)
	rand.Read(p)
	return p
}

// pair returns the two ends of a connection.
func pair(t testing.TB, suite uint16) (a, b *Layer) {
	up, down := TrafficKeys(suite, bytes.Repeat([]byte{1}, 48)), TrafficKeys(suite, bytes.Repeat([]byte{2}, 48))
	return restored(t, State{up, down}), restored(t, State{down, up})
}

func restored(t testing.TB, s State) *Layer {
	s, _, errCut := CutState(s.Append(nil))
	l, err := New(s)
	if err = errors.Join(errCut, err); err != nil {
		t.Fatal(err)
	}
	return l
}

// record is one that a peer with the right keys might send. In TLS 1.3, kind 0 is padding, which leaves the type to the text.
type record struct {
	kind byte
	text string
}

func (l *Layer) forge(records ...record) (p []byte) {
	for _, r := range records {
		p = l.out.seal(p, r.kind, []byte(r.text))
	}
	return p
}

func TestWhatAPeerMaySend(t *testing.T) {
	data, long := record{applicationData, "data"}, string(bytes.Repeat([]byte{'x'}, MaxText))
	for name, c := range map[string]struct {
		suite   uint16
		records []record
		text    string
		err     error
	}{
		"padding":                {with13, []record{{0, "ab\x00\x17\x00\x00"}}, "ab\x00", nil},
		"nothing but padding":    {with13, []record{data, {0, "\x00\x00"}}, "data", unexpectedMessage},
		"a full record":          {with13, []record{{applicationData, long}}, long, nil},
		"too long":               {with13, []record{{applicationData, long + "x"}}, "", recordOverflow},
		"too long in 1.2":        {with12, []record{{applicationData, long + "x"}}, "", recordOverflow},
		"too long with padding":  {with13, []record{{0, long + "\x17"}}, "", recordOverflow},
		"an empty record":        {with13, []record{{applicationData, ""}, data}, "data", nil},
		"endless empty records":  {with13, slices.Repeat([]record{{applicationData, ""}}, maxEmpty+1), "", unexpectedMessage},
		"close_notify":           {with13, []record{data, {alertRecord, "\x01\x00"}, data}, "data", io.EOF},
		"user_canceled":          {with13, []record{{alertRecord, "\x01\x5a"}, data}, "data", nil},
		"a warning in 1.2":       {with12, []record{{alertRecord, "\x01\x64"}, data}, "data", nil},
		"half an alert":          {with13, []record{{alertRecord, "\x01"}}, "", decodeError},
		"ChangeCipherSpec":       {with13, []record{{20, "\x01"}}, "", unexpectedMessage},
		"renegotiation":          {with12, []record{{handshakeRecord, "\x01\x00\x00\x00"}}, "", unexpectedMessage},
		"KeyUpdate in 1.2":       {with12, []record{{handshakeRecord, keyUpdate + "\x00"}}, "", unexpectedMessage},
		"a wrong KeyUpdate":      {with13, []record{{handshakeRecord, keyUpdate + "\x02"}}, "", illegalParameter},
		"more behind KeyUpdate":  {with13, []record{{handshakeRecord, keyUpdate + "\x00" + keyUpdate}}, "", unexpectedMessage},
		"data within KeyUpdate":  {with13, []record{{handshakeRecord, keyUpdate}, data}, "", unexpectedMessage},
		"old key after updating": {with13, []record{{handshakeRecord, keyUpdate + "\x00"}, data}, "", badRecordMAC},
	} {
		t.Run(name, func(t *testing.T) {
			server, client := pair(t, c.suite)
			if text, _, err := server.Open(nil, client.forge(c.records...)); string(text) != c.text || !errors.Is(err, c.err) {
				t.Fatalf("got %.20q and %v, want %.20q and %v", text, err, c.text, c.err)
			}
			want := "\x01\x00"
			if alert, ok := errors.AsType[Alert](c.err); ok {
				want = string([]byte{levelFatal, byte(alert)})
			}
			if last, kind, _ := client.in.Open(nil, server.End(nil)); kind != alertRecord || string(last) != want {
				t.Errorf("the last record is %d %q, want the alert %q", kind, last, want)
			}
			if more := server.End(server.Seal(nil, []byte("late"))); len(more) > 0 {
				t.Errorf("%d bytes follow the last alert", len(more))
			}
		})
	}
}

func TestAFatalAlertEndsBothDirections(t *testing.T) {
	for _, suite := range []uint16{with12, with13} {
		server, client := pair(t, suite)
		_, _, err := server.Open(nil, client.forge(record{alertRecord, "\x02\x28"}))
		if more := server.End(server.Seal(nil, []byte("late"))); err == nil || errors.Is(err, io.EOF) || len(more) > 0 {
			t.Errorf("got %v, and then sent %d bytes", err, len(more))
		}
	}
}

func TestAKeyUpdateInPiecesOutlastsItsLayers(t *testing.T) {
	server, client := pair(t, with13)
	for _, b := range []byte(keyUpdate + "\x01") {
		if _, _, err := server.Open(nil, client.forge(record{handshakeRecord, string([]byte{b})})); err != nil {
			t.Fatal(err)
		}
		server = restored(t, server.State())
	}
	client.out.update()
	before := client.State().In.Secret
	up, _, errUp := server.Open(nil, client.Seal(nil, []byte("up")))
	down, _, errDown := client.Open(nil, server.Seal(nil, []byte("down")))
	if string(up)+string(down) != "updown" || client.State().In.Secret == before {
		t.Errorf("got %q and %q, %v and %v, or the server has kept its key", up, down, errUp, errDown)
	}
}

func TestAWornKeyIsReplaced(t *testing.T) {
	server, client := pair(t, with13)
	server.out.keys.Number, client.in.keys.Number = recordsPerKey-2, recordsPerKey-2
	sent := random(3 * MaxText)
	records := server.Seal(nil, sent)
	got, _, err := client.Open(nil, records)
	if n := server.State().Out.Number; err != nil || !bytes.Equal(got, sent) || n != 1 || len(records) > SealedSize(len(sent)) {
		t.Errorf("got %d bytes in %d and %v; the key has sealed %d records", len(got), len(records), err, n)
	}
}

func TestEveryChangedBitIsNoticed(t *testing.T) {
	for suite := range suites {
		server, client := pair(t, suite)
		start := server.State()
		records := client.Seal(client.Seal(nil, []byte("first")), random(20))
		for bit := range 8 * Size(records) {
			changed := bytes.Clone(records)
			changed[bit/8] ^= 1 << (bit % 8)
			if text, _, _ := restored(t, start).Open(nil, changed); len(text) > 0 {
				t.Fatalf("%s: bit %d: got %q", tls.CipherSuiteName(suite), bit, text)
			}
		}
		first := records[:Size(records)]
		if text, _, err := server.Open(nil, slices.Concat(first, first)); string(text) != "first" || !errors.Is(err, badRecordMAC) {
			t.Errorf("%s: a repeated record gave %q and %v", tls.CipherSuiteName(suite), text, err)
		}
	}
}

func TestRecordsAllocateNothing(t *testing.T) {
	for suite := range suites {
		server, client := pair(t, suite)
		text, records := random(100), make([]byte, 0, SealedSize(100))
		if n := testing.AllocsPerRun(10, func() { text, _, _ = server.Open(text[:0], client.Seal(records, text)) }); n > 0 || len(text) != 100 {
			t.Errorf("%s: %v allocations for %d bytes", tls.CipherSuiteName(suite), n, len(text))
		}
	}
}

// FuzzRecords has a peer with the right keys send any records, and then any bytes. They must
// give the same whether they come at once, or in pieces to a Layer that is restored for each.
func FuzzRecords(f *testing.F) {
	f.Add(byte(0), []byte("\x17\x02hi\x16\x05"+keyUpdate+"\x01\x00\x03a\x17\x00\x15\x02\x01\x00"), []byte{}, byte(3))
	f.Add(byte(4), []byte("\x17\x02hi\x15\x02\x01\x5a"), []byte("\x17\x03\x03\x00\x01x"), byte(0))
	ids := slices.Sorted(maps.Keys(suites))
	f.Fuzz(func(t *testing.T, suite byte, script, tail []byte, piece byte) {
		whole, client := pair(t, ids[int(suite)%len(ids)])
		state := whole.State()
		var stream []byte
		for len(script) >= 2 {
			end := min(len(script), 2+int(script[1]))
			r := record{script[0], string(script[2:end])}
			if stream, script = append(stream, client.forge(r)...), script[end:]; r.kind == handshakeRecord && len(r.text) == 5 && client.out.suite.tls13 {
				client.out.update()
			}
		}
		stream = append(stream, tail...)
		original := bytes.Clone(stream)
		want, _, wantErr := whole.Open(nil, stream)
		if !bytes.Equal(stream, original) {
			t.Fatal("Open has changed its input")
		}
		var got, held []byte
		var err error
		var empty uint8
		for p := range slices.Chunk(stream, 1+int(piece)) {
			l, used := restored(t, state), 0
			held, l.empty = append(held, p...), empty
			got, used, err = l.Open(got, held)
			if held, state, empty = held[used:], l.State(), l.empty; err != nil {
				break
			}
		}
		if !bytes.Equal(got, want) || (err == nil) != (wantErr == nil) || state != whole.State() {
			t.Fatalf("in pieces: %q, %v; at once: %q, %v", got, err, want, wantErr)
		}
		if reply := whole.Seal(nil, want); len(reply) > 0 {
			if back, _, err := client.Open(nil, reply); err != nil || !bytes.Equal(back, want) {
				t.Fatalf("the reply came as %q, %v", back, err)
			}
		}
	})
}
