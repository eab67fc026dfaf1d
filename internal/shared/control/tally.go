package control

import (
	"strings"
)

// Each server counts the reads that it has served. A proxy adds the standbys' counts to what the primary shows.

// TallyRequest asks for the counters of every database as a whole, or has some of one database's reset.
type TallyRequest struct {
	Database string
	Objects  bool // also for those of its tables, indexes and functions

	ResetAll                       bool
	ResetRelations, ResetFunctions []uint32
}

// Resets reports whether the request changes counters. It then reads none.
func (r *TallyRequest) Resets() bool {
	return r.ResetAll || len(r.ResetRelations)+len(r.ResetFunctions) > 0
}

// Tally has the counters that are not zero, by OID and then by the column of the statistics
// views. A column whose name starts with "last" is a time, in seconds since 1970.
type Tally map[uint32]map[string]float64

// Add counts some more use.
func (t Tally) Add(oid uint32, column string, n float64) {
	if oid == 0 || n == 0 {
		return
	}
	if t[oid] == nil {
		t[oid] = map[string]float64{}
	}
	if strings.HasPrefix(column, "last") {
		t[oid][column] = max(t[oid][column], n)
	} else {
		t[oid][column] += n
	}
}
