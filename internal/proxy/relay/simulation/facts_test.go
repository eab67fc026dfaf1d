package simulation

import (
	"strconv"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/probe"
)

// tellFacts answers the statement for a set, unless that is empty.
func (s *server) tellFacts(asked probe.Facts) bool {
	var row [][]byte
	for f := probe.Facts(1); f != 0; f <<= 1 {
		switch asked & f {
		case probe.Invalidated:
			row = append(row, asBool(s.heardOfChange()))
		case probe.Isolation:
			row = append(row, []byte("read committed"))
		case probe.XID:
			s.assignXID()
			fallthrough
		case probe.XIDIfAssigned:
			if row = append(row, nil); s.xid != 0 {
				row[len(row)-1] = asLSN(control.LSN(s.xid))
			}
		case probe.StartTime, probe.LoadedAt:
			row = append(row, asLSN(1))
		case probe.LastValue:
			row = append(row, asBool(true), asLSN(control.LSN(s.w.lastID())))
		case probe.SettingsHash:
			s.w.seen["probes for the xid and the settings"]++
			row = append(row, asLSN(0))
		case probe.Snapshot:
			row = append(row, []byte(strconv.Itoa(int(s.w.visible()))))
		}
	}
	if asked != 0 {
		s.row(row...)
	}
	return asked != 0
}
