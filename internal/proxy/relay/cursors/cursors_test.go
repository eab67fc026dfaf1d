package cursors

import (
	"testing"

	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

func keep(store *Store) *Kept {
	var k Kept
	k.Ended(&Copy{cursor: session.Cursor{Name: "c", Result: &session.Result{Rows: make([][]byte, 5), Size: 100}}, closed: true}, false, store)
	k.Settle(store)
	return &k
}

func TestACursorGoesBackWithItsReplies(t *testing.T) {
	k := keep(&Store{})
	position := func() int {
		c, _ := k.Get("c")
		return c.Position
	}
	for _, told := range []bool{true, false} {
		c, _ := k.Get("c")
		Fetch(&c, effects.CursorCommand{Verb: effects.FetchCursor, Count: 2})
		if e := k.Moved(&c); e != nil {
			t.Fatal(e)
		}
		if k.NoteOffered(); told {
			k.NoteTold()
		}
	}
	if k.ForgetUntold(); position() != 2 {
		t.Errorf("without the reply that was lost it is at %d", position())
	}
	if k.Rewind(); position() != 0 {
		t.Errorf("for a replay it is at %d", position())
	}
}

func TestAClosedCursorFreesItsMemory(t *testing.T) {
	var store Store
	k := keep(&store)
	charged := store.bytes
	k.Close("c")
	if k.Settle(&store); charged == 0 || store.bytes != 0 || k.Any() {
		t.Errorf("%d bytes were charged, and %d are left", charged, store.bytes)
	}
}

func TestAPortalIsSuspendedAtItsLimitEvenWithNoRowLeft(t *testing.T) {
	a := &Answer{rows: make([][]byte, 2), tag: "FETCH"}
	if rows, tag := a.Give(2); len(rows) != 2 || tag != "" {
		t.Errorf("first %d rows and %q", len(rows), tag)
	}
	if rows, tag := a.Give(2); len(rows) != 0 || tag != "FETCH 0" {
		t.Errorf("then %d rows and %q", len(rows), tag)
	}
}
