package server

import (
	"context"
	"sync"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wait"
)

// A proxy's leave not to hold replies runs out by its own clock, which may stand still while its host is paused.
// So before the primary can show what the quorum lacks, each proxy that had that leave must have
// shown that it holds, or have lost its backends.

// unheld is the proxies that may still believe in that leave.
type unheld struct {
	mu      sync.Mutex
	proxies map[string]struct{}
}

// note follows an answer with a lease. toldHold counts those before it on its connection that have said Hold, in a row.
func (u *unheld) note(proxy string, toldHold *int, asked control.FrontierRequest, reply *control.Frontier) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !reply.Hold {
		u.proxies[proxy], *toldHold = struct{}{}, 0
		return
	}
	// With so many requests, it must have read the answer to the first.
	if *toldHold++; *toldHold > control.MostRequests || reply.Demand != 0 && asked.Demand == reply.Demand {
		delete(u.proxies, proxy)
	}
}

// mayNotHold lists them, less those whose backends have been ended.
func (t *term) mayNotHold() (proxies []string) {
	u := &t.unheld
	u.mu.Lock()
	defer u.mu.Unlock()
	for proxy := range u.proxies {
		if t.fleet.has(proxy) {
			proxies = append(proxies, proxy)
		} else {
			delete(u.proxies, proxy)
		}
	}
	return proxies
}

// awaitAllHold gives up a proxy for lost that stays in touch, but does not ask for the frontier.
func (t *term) awaitAllHold(ctx context.Context) error {
	for began := time.Now(); ; {
		proxies := t.mayNotHold()
		if len(proxies) == 0 {
			return nil
		}
		if time.Since(began) > control.SilenceLimit {
			t.fleet.giveUp(t.ctx, proxies)
		}
		if err := wait.Sleep(ctx, time.Millisecond); err != nil {
			return err
		}
	}
}

// has is true of a lost proxy until it has been swept.
func (f *fleet) has(proxy string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.members[proxy] != nil
}

func (f *fleet) giveUp(ctx context.Context, proxies []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, proxy := range proxies {
		if m := f.members[proxy]; m != nil && m.present.Err() == nil {
			f.lose(ctx, m)
		}
	}
}
