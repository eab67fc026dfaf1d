package relay

import "slices"

// What becomes of each field of a session when its worker dies. A move in an upgrade is the same, for a session that has no work.
// Declare a new field here, and ask first what its client could notice if a successor began with the zero value.

type fate uint8

const (
	keptAsIs   fate = iota // the successor has the same value; TestKeptFieldsSurvive needs a scene in which it is set
	summedUp               // the checkpoint has what a successor needs of it, in the fields of Inherited that the note names
	derived                // the successor makes its own
	safelyLost             // the note says why no client is misled
	endsIt                 // a session that has it does not move, and gets 08006 at a death
	byItsParts             // a struct, whose fields are declared
)

// fated gives its fields as "type: name name; type: name". A successor never replays a transaction: it runs one again only
// if the client has seen none of it.
type fated struct {
	fate         fate
	fields, note string
}

var fates = slices.Concat(protocolFates, placementFates, settingsFates, schemaFates, recoveryFates, holdingsFates)
