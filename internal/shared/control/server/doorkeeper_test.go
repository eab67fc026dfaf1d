package server

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"holdfast/internal/shared/control"
)

// fakeDoor admits any host for a proxy of an earlier release.
type fakeDoor struct {
	hosts     []string
	complete  bool
	strangers []Stranger
	evicted   []uint32
}

func (*fakeDoor) HostFor(badge control.Badge, _ netip.Addr) string {
	return map[control.Badge]string{"": "all"}[badge]
}

func (f *fakeDoor) Admit(hosts []string, complete bool) (bool, error) {
	f.hosts, f.complete = hosts, complete
	return false, nil
}

func (f *fakeDoor) Strangers(context.Context) ([]Stranger, error) {
	return slices.Clone(f.strangers), nil
}

func (f *fakeDoor) Evict(_ context.Context, b control.Backend) error {
	f.evicted = append(f.evicted, b.PID)
	return nil
}

func newFakeDoor() (*door, *fakeDoor) {
	db := &fakeDoor{}
	return &door{fleet: &fleet{members: map[string]*member{}}, db: db, log: slog.New(slog.DiscardHandler), callers: map[caller]int{}}, db
}

func TestAnOldProxyIsAdmittedUntilItIsReplacedOrLongGone(t *testing.T) {
	d, db := newFakeDoor()
	link := func(id, name string, badge control.Badge) {
		d.fleet.members[id] = &member{name: name, conn: &net.TCPConn{}, heard: time.Now(), last: control.Report{Badge: badge}}
	}
	after := func(rounds, want int, when string) {
		t.Helper()
		if d.admit(rounds); len(db.hosts) != want {
			t.Errorf("%s, the server admits %q", when, db.hosts)
		}
	}
	link("1", "a", "")
	link("2", "b", "")
	if after(0, 2, "at first"); db.complete {
		t.Error("the last agent's hosts are dropped before the proxies could call")
	}
	link("3", "a", control.BadgeCertificate)
	after(10*absentRounds, 2, "while an old process serves beside its successor")
	delete(d.fleet.members, "1")
	delete(d.fleet.members, "2")
	after(replacedRounds+1, 1, "with one replaced and one out of touch")
	if after(absentRounds, 0, "a minute later"); !db.complete {
		t.Error("the last agent's hosts are kept")
	}
}

func TestAProxysBackendIsNeverEvicted(t *testing.T) {
	d, db := newFakeDoor()
	backend := func(pid uint32) control.Backend { return control.Backend{PID: pid, Started: 7} }
	for pid := range uint32(3) {
		db.strangers = append(db.strangers, Stranger{Backend: backend(pid)})
	}
	d.fleet.inherited = roster{"silent": {Backends: []control.Backend{backend(0)}}}
	seen := d.sweep(t.Context(), nil)
	d.fleet.members["late"] = &member{backends: []control.Backend{backend(1)}}
	if d.sweep(t.Context(), seen); !slices.Equal(db.evicted, []uint32{2}) {
		t.Errorf("the sessions %v were ended", db.evicted)
	}
}
