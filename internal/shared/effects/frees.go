package effects

import (
	"bytes"

	"holdfast/internal/shared/sqltext"
)

// Frees is parts of a session's state, as DISCARD ALL has them.
type Frees uint16

// The parts.
const (
	FreesCursors Frees = 1 << iota
	FreesIdentity
	FreesSettings
	FreesStatements
	FreesChannels
	FreesLocks
	FreesPlans
	FreesTemporaries
	FreesSequences

	FreesAll Frees = 1<<iota - 1
)

// freeing has the statements that free such a part and do nothing else, by their tokens.
var freeing = map[string]Frees{
	"discard all": FreesAll, "discard plans": FreesPlans, "discard sequences": FreesSequences,
	"discard temp": FreesTemporaries, "discard temporary": FreesTemporaries,
	"close all": FreesCursors, "reset all": FreesSettings, "unlisten *": FreesChannels,
	"deallocate all": FreesStatements, "deallocate prepare all": FreesStatements,
	"set session authorization default": FreesIdentity, "set session session authorization default": FreesIdentity,
	"select pg_advisory_unlock_all ( )": FreesLocks, "select pg_catalog . pg_advisory_unlock_all ( )": FreesLocks,
}

// freedBy returns a statement's Frees. s is over its text.
func freedBy(st *Statement, s sqltext.Scanner) Frees {
	const longest = 64
	if st.RunsCode || st.Flags&PrimaryOnly == 0 { // a user's function may have that name
		return 0
	}
	var words []byte
	for t := s.Code(); t.Kind != sqltext.End && !s.Is(t, ";"); t = s.Code() {
		if len(words)+len(s.Bytes(t)) > longest {
			return 0
		}
		words = append(append(words, s.Bytes(t)...), ' ')
	}
	if !IsASCII(words) {
		return 0
	}
	return freeing[string(bytes.ToLower(bytes.TrimSpace(words)))]
}
