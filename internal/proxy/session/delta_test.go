package session

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"holdfast/internal/tools/testkit"
)

// To search all the earlier ones for each would take most of an hour.
func TestManyChangesAreNotSearchedOverAndOver(t *testing.T) {
	const names = 500_000
	done := make(chan int, 1)
	go func() {
		var d Delta
		for i := range 2 * names {
			name := "app." + strconv.Itoa(i%names)
			d.Add(Localized, name)
			d.Make(name)
		}
		done <- d.Len() + len(d.Made)
	}()
	if n := testkit.Receive(t, done); n != 2*names {
		t.Errorf("%d were kept, want %d", n, 2*names)
	}
}

func TestLookupsFollowTheEvents(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var d Delta
	for range 5000 {
		name := strconv.Itoa(random.IntN(60))
		switch n := random.IntN(200); n {
		case 0:
			d.Append(ResetAll, "")
		case 1:
			d.RollBackTo(name, d.Len())
		case 2:
			d.Release(name, d.Len(), true)
		case 3:
			d.Truncate(random.IntN(d.Len() + 1))
		case 4:
			d.KeepOnlyReadBack()
		default:
			d.Append([]Kind{Assigned, Localized, Lent, Savepoint}[n%4], name)
		}
		has, stands := false, false
		for _, e := range slices.Collect(d.Each(Changed | ResetAll)) {
			has, stands = has || e.Name == name, e.Name == name || stands && e.Kind != ResetAll
		}
		if d.Has(Changed, name) != has || d.Stands(Changed, name) != stands {
			t.Fatalf("%s among %v: want Has %t and Stands %t", name, d.events, has, stands)
		}
	}
}
