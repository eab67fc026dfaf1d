package frontend

import (
	"testing"

	"holdfast/internal/shared/wire"
)

// input has an empty message of each type.
func input(kinds string) (p []byte) {
	for _, kind := range []byte(kinds) {
		p = append(p, wire.Begin(nil, kind)...)
	}
	return p
}

func TestLookingAhead(t *testing.T) {
	for name, c := range map[string]struct {
		look    func([]byte) bool
		yes, no []string
	}{
		"IsLastBeforeSync": {IsLastBeforeSync, []string{"PBDES", "ES"}, []string{"PBE", "PS", "EPBES", "EHS"}},
		"HasAllOfCopy":     {HasAllOfCopy, []string{"ddc", "c"}, []string{"dd", "ddf", ""}},
		"SyncFollows":      {SyncFollows, []string{"ES", "ESP"}, []string{"E", "EPS"}},
		"RunsMore":         {func(p []byte) bool { return RunsMore(p, true) }, []string{"ESE", "EQ"}, []string{"EES", "SPB"}},
	} {
		for want, all := range map[bool][]string{true: c.yes, false: c.no} {
			for _, kinds := range all {
				if c.look(input(kinds)) != want {
					t.Errorf("%s(%s) is not %v", name, kinds, want)
				}
			}
		}
	}
}
