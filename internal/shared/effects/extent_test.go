package effects

import (
	"fmt"
	"slices"
	"testing"
)

// There are more paths than places, so many take one that another has had.
func TestAKeptExtentIsOnlyForWhatItWasMadeFrom(t *testing.T) {
	const tenants = 3 * len(extents{})
	c := emptyCatalog()
	c.schemas = &schemaIndex{byWord: map[string][]string{}}
	name := func(i int) string { return fmt.Sprint("t", i) }
	for i := range tenants {
		c.schemas.byWord[name(i)] = []string{name(i)}
	}
	expect := func(along string, l leads, want ...string) {
		t.Helper()
		if got := c.extentOf(along, &l).list(); !slices.Equal(got, want) {
			t.Fatalf("along %q with %v, it has %v, want %v", along, l, got, want)
		}
	}
	for i := range tenants {
		expect(name(i), leads{}, name(i))
		expect("$user", leads{words: []string{name(i)}}, name(i))
	}
	for _, role := range []string{"alice", "bob"} {
		c.RoleSchemas = []string{role}
		expect("$user", leads{asOthers: true}, role)
	}
	expect("$user", leads{})
	if first := c.extentOf("t1", &leads{}); first != c.extentOf("t1", &leads{}) {
		t.Error("it is made again")
	}
}
