// Package reported works out the ParameterStatus values that a client is told: those that
// its own connection would have reported, whichever backends have served it.
package reported

import (
	"bytes"
	"cmp"

	"holdfast/internal/proxy/relay/bounded"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/wire"
)

// Shared has the sets of values that a relay's sessions share, by hash.
type Shared map[uint64]*session.Parameters

// Of returns what a backend has reported.
func (known Shared) Of(values *session.Settings, hash uint64) *session.Parameters {
	const maxShared, largestShared = 4096, 4 << 10
	if shared := known[hash]; shared != nil {
		return shared
	}
	made, size := session.NewParameters(values), 0
	for _, value := range values.All() {
		size += len(value)
	}
	if size > largestShared { // it would outlive its session, and count in none's weight
		return made
	}
	return bounded.Put(known, maxShared, hash, made)
}

// IfCommitted works out what a backend would have reported after the commit of some changes. It takes the
// values from before the transaction, those with which the client was greeted, and those that it was last told.
func IfCommitted(changes *session.Delta, params, greeted, told *session.Parameters) *session.Parameters {
	if changes.Any(session.ResetAll) {
		params = greeted
	} else if changes.Unread() != "" {
		params = cmp.Or(told, params) // the session is ending, and must not be told an older value
	}
	return params.With(func(name string) *string {
		if value, _ := changes.Value(name); changes.Stands(session.Assigned, name) && !changes.Masked(name) {
			return value
		}
		return nil
	})
}

// Apply applies ParameterStatus messages.
func Apply(params *session.Parameters, reports []byte) *session.Parameters {
	return params.With(func(name string) *string {
		for msg := range wire.Messages(reports) {
			if body := wire.Body(msg); bytes.EqualFold(body.String(), []byte(name)) {
				return new(string(body.String()))
			}
		}
		return nil
	})
}
