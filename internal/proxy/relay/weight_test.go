package relay

import (
	"fmt"
	"strings"
	"testing"
	"unsafe"

	"holdfast/internal/proxy/relay/limits"
	"holdfast/internal/proxy/session"
)

func TestAnOverlongSettingNameIsRefusedAndForgotten(t *testing.T) {
	for _, form := range []string{"select current_setting('%s', true)", "select set_config('%s', '1', false)", "set %s = 1"} {
		w := newSimulation(t, 1, 2)
		c := w.newClient()
		name := "app" + strings.Repeat(".part", limits.LongestSettingName/5+1)
		w.want(form, c.query(fmt.Sprintf(form, name)), "54000")
		w.want("the names that are kept", w.relay.readers.Len()+c.s.class.db.names.Len(), 0)
		w.want("the next request", c.query(readCount), "")
	}
}

func TestASessionWeighsWhatOnlyItsPortalsHold(t *testing.T) {
	s := newSimulation(t, 1, 2).newClient().s
	s.activate()
	before := s.weight()
	for i := range 10 {
		st := &session.Statement{Text: make([]byte, 1<<20)}
		s.w.portals.Put(fmt.Append(nil, "a", i), portal{Statement: st})
		s.w.portals.Put(fmt.Append(nil, "b", i), portal{Statement: st})
	}
	if grown := (s.weight() - before) >> 20; grown != 10 {
		t.Errorf("ten statements of 1 MiB weigh %d MiB", grown)
	}
}

func TestAStatementDoesNotKeepTheRestOfItsName(t *testing.T) {
	var statements session.Statements
	long := strings.Repeat("x", 1<<20)
	if statements.Put(long, &session.Statement{}); statements.Len() != 1 {
		t.Fatal("it was not stored")
	}
	for name := range statements.Named() {
		if unsafe.StringData(name) == unsafe.StringData(long) {
			t.Error("the short name points into the long one")
		}
	}
}

func TestALongReportedValueIsNotKeptForOthers(t *testing.T) {
	b := &Backend{r: newSimulation(t, 1, 2).relay}
	long := strings.Repeat("x", 1<<20)
	b.reported.Note("search_path", long)
	if b.parameters().Get("search_path") != long || len(b.r.reported) > 0 {
		t.Error("it is lost, or shared")
	}
}
