package signals

import (
	"slices"

	"holdfast/internal/shared/control"
)

// Queue is the signals that sessions have asked for. One batch travels at a time.
type Queue[S comparable] struct {
	queued          []control.Signal
	waiting, riding []S // whose signals are queued, and under way
}

// Owes reports whether a session has signals that have yet to land. Its statement is not over until then.
func (o *Queue[S]) Owes(s S) bool {
	return o.riding != nil && (slices.Contains(o.riding, s) || slices.Contains(o.waiting, s))
}

// Add queues a session's.
func (o *Queue[S]) Add(from S, signal control.Signal) {
	if o.queued = append(o.queued, signal); !slices.Contains(o.waiting, from) {
		o.waiting = append(o.waiting, from)
	}
}

// Next returns the batch that is to be sent now, or nil.
func (o *Queue[S]) Next() []control.Signal {
	if o.riding != nil || o.queued == nil {
		return nil
	}
	batch := o.queued
	*o = Queue[S]{riding: o.waiting}
	return batch
}

// Landed says that it has, and returns those who have sent it.
func (o *Queue[S]) Landed() (senders []S) {
	senders, o.riding = o.riding, nil
	return senders
}

// ByPID says for each PID among some signals whether one of them terminates it.
func ByPID(signals []control.Signal) (terminates map[uint32]bool) {
	terminates = make(map[uint32]bool, len(signals))
	for _, signal := range signals {
		terminates[signal.PID] = terminates[signal.PID] || signal.Terminate
	}
	return terminates
}
