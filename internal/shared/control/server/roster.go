package server

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wait"
)

// An agent ends the backends of a proxy that falls silent, since they hold locks and can still commit.
// One that restarts meanwhile never hears from that proxy, so it learns of them from its predecessor's roster.

const rosterInterval = 100 * time.Millisecond

// roster has the proxies with backends on this node, by their IDs.
type roster map[string]rosterEntry

type rosterEntry struct {
	Name     string
	Backends []control.Backend
}

func readRoster(path string) roster {
	r := roster{}
	text, _ := os.ReadFile(path) // an earlier release wrote none
	_ = json.Unmarshal(text, &r) // only a loss of power damages it, which the backends do not survive
	return r
}

// keepRoster counts its rounds and not the time, so that no proxy is blamed for a pause of this process.
func (f *fleet) keepRoster(ctx context.Context) {
	path, saved := f.rosterFile, []byte("{}")
	for waited := time.Duration(0); path != "" && wait.Sleep(ctx, rosterInterval) == nil; waited += rosterInterval {
		text, _ := json.Marshal(f.takeRoster(ctx, waited >= control.SilenceLimit)) // it has only strings and numbers
		if bytes.Equal(text, saved) {
			continue
		}
		if err := errors.Join(os.WriteFile(path+".new", text, 0o600), os.Rename(path+".new", path)); err == nil {
			saved = text
		}
	}
}

// takeRoster first gives up the inherited proxies that have not called, if they are overdue.
func (f *fleet) takeRoster(ctx context.Context, overdue bool) roster {
	f.mu.Lock()
	defer f.mu.Unlock()
	for id, proxy := range f.inherited {
		called := f.members[id] != nil
		if !called && !overdue {
			continue
		}
		m := f.member(id)
		if delete(f.inherited, id); m.name == "" { // it has had no link
			m.name, m.backends = proxy.Name, proxy.Backends
		}
		if !called {
			f.lose(ctx, m)
		}
	}
	r := roster{}
	maps.Copy(r, f.inherited)
	for id, m := range f.members {
		if len(m.backends) > 0 {
			r[id] = rosterEntry{m.name, m.backends}
		}
	}
	return r
}

// mayHaveOrphans reports whether a proxy of that name is out of touch, and may still have backends.
func (f *fleet) mayHaveOrphans(name string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, proxy := range f.inherited {
		if proxy.Name == name {
			return true
		}
	}
	for _, m := range f.members {
		if m.name == name && (m.conn == nil || m.present.Err() != nil) {
			return true
		}
	}
	return false
}
