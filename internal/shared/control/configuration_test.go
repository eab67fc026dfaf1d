package control_test

import (
	"errors"
	"maps"
	"testing"

	"holdfast/internal/tools/testkit"
)

func TestTheServersSettingsAreThoseInForce(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		services, b := bareServices(t, version)
		before, err := services.Settings(t.Context())
		testkit.Must(t, err)
		for _, sql := range []string{"set app.rate = ''", "alter system set app.rate = 'new'", "alter system set checkpoint_timeout = '9min'", "alter system set bytea_output = escape"} {
			b.run(t, sql)
		}
		if now, err := services.Settings(t.Context()); err != nil || !maps.Equal(now, before) {
			t.Errorf("before a reload they went from %v to %v (%v)", before, now, err)
		}
		b.run(t, "select pg_reload_conf()")
		testkit.Eventually(t, "just the two that bear on a write have changed", func() error {
			now, err := services.Settings(t.Context())
			maps.DeleteFunc(now, func(name string, hash int64) bool { return before[name] == hash })
			if err == nil && (len(now) != 2 || now["app.rate"] == 0 || now["bytea_output"] == 0) {
				err = errors.New("others have")
			}
			return err
		})
	})
}
