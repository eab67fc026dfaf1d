package commit

import (
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/effects"
)

// RiskOf says how far a statement with those effects may reach before its transaction's commit.
func RiskOf(st *effects.Statement, flags effects.Flags, inBlock bool) replay.Risk {
	risk := replay.Risk{Barrier: flags&effects.Opaque != 0}
	if flags&effects.OwnTransaction != 0 && !inBlock || flags&effects.Unparsed != 0 || st.Kind == effects.PrepareTransaction {
		risk.Reach = replay.Itself
	} else if flags&effects.Outside != 0 {
		risk.Reach = replay.Outside
	}
	return risk
}
