package sharing

import (
	"testing"
)

func TestAStandbySaysThatItsPrimaryDoesNotArchive(t *testing.T) {
	for _, c := range []struct {
		mode, knows     string
		primary, faulty bool
	}{{"on", "a", true, false}, {"off", "a", false, false}, {"off", "a", true, true}, {"on", "a", false, true}, {"on", "", false, false}} {
		k := &Keeper{knows: c.knows, profile: &Profile{archiveMode: c.mode}, leader: bulletin{Archives: c.primary}}
		if fault := k.archiveDrift(); (fault != "") != c.faulty {
			t.Errorf("%+v: %q", c, fault)
		}
	}
}
