package relay

import (
	"holdfast/internal/shared/wire"
)

// requestGoesOn is for a frozen attempt. A request whose Sync has yet to come may.
func (w *work) requestGoesOn() bool {
	if w.live.Script.Active() {
		return w.live.Script.Unfinished()
	}
	for msg := range wire.Messages(w.journal.In[min(w.live.Pos(), len(w.journal.In)):]) {
		if kind := msg[0]; kind == wire.Sync || kind == wire.Execute || kind == wire.Query || kind == wire.FunctionCall {
			return kind != wire.Sync
		}
	}
	return true
}
