package outline

import (
	"bytes"
	"iter"
	"slices"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// BoundValues yields all of them, if there is a Bind.
func BoundValues(bind []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if len(bind) == 0 {
			return
		}
		values := exchange.Parameters(bind)
		for range values.Uint16() {
			if !yield(values.Value()) {
				return
			}
		}
	}
}

// WithBoundScope settles whether a change is local, if a bound value plainly says.
func WithBoundScope(set effects.Setting, bind []byte) effects.Setting {
	if set.Local || set.LocalParam == 0 || len(bind) == 0 {
		return set
	}
	switch value, binary := exchange.BoundValue(bind, set.LocalParam); {
	case binary && len(value) == 1 && value[0] <= 1:
		set.Local, set.MayBeLocal = value[0] == 1, false
	case !binary && slices.Contains([]string{"t", "true", "f", "false"}, string(value)):
		set.Local, set.MayBeLocal = value[0] == 't', false
	}
	return set
}

// ResetsInCode reports whether a change is surely to the default, other than by a statement of its own.
func ResetsInCode(set effects.Setting, bind []byte) bool {
	if set.ValueParam != 0 && len(bind) > 0 {
		value, _ := exchange.BoundValue(bind, set.ValueParam)
		return value == nil
	}
	return set.Resets
}

// SyncsOrRuns reports whether the input goes on with a Sync, or with an execution of that statement.
func SyncsOrRuns(statement, input []byte) bool {
	var portal []byte
	bound := false
	for msg := range wire.Messages(input) {
		switch body := wire.Body(msg); {
		case msg[0] == wire.Describe:
		case msg[0] == wire.Bind && !bound:
			if portal, bound = body.String(), true; !bytes.Equal(body.String(), statement) {
				return false
			}
		default:
			return msg[0] == wire.Sync || msg[0] == wire.Execute && bound && bytes.Equal(body.String(), portal)
		}
	}
	return false
}

// ExecutesNext reports whether the input goes on with an Execute of the portal.
func ExecutesNext(portal, input []byte) bool {
	for msg := range wire.Messages(input) {
		if body := wire.Body(msg); msg[0] != wire.Describe {
			return msg[0] == wire.Execute && bytes.Equal(body.String(), portal)
		}
	}
	return false
}
