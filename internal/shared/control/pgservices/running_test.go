package pgservices

import (
	"math"
	"testing"
)

func TestASnapshotTakesTwoTurnsOfTransactions(t *testing.T) {
	for _, records := range [][]runningXacts{
		{{7, 7}},
		{{7, 5}, {9, 6}, {9, 9}},
		{{7, 5}, {9, 6}, {10, 7}, {12, 9}, {13, 10}},
		{{math.MaxUint32, 1<<32 - 3}, {4, 1<<32 - 2}, {5, 3}, {6, 5}},
	} {
		if !buildsSnapshot(records) || buildsSnapshot(records[:len(records)-1]) {
			t.Errorf("the snapshot is not built at the last of %v", records)
		}
	}
}
