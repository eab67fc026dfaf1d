package postgres_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"holdfast/internal/agent/engine"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/tools/testkit"
)

func TestFoundingAgainOverwritesNoHistoryInTheArchive(t *testing.T) {
	t.Parallel()
	const lost = "1\t0/1\tno recovery target specified\n\n2\t0/2\tthe lost nodes'\n"
	for name, c := range map[string]struct{ command, restore, refusal string }{
		"it overwrites":                 {"cp %p DIR/%f", "", "put a restore_command"},
		"it overwrites, and hides that": {"cat %p | cat >DIR/%f", "", "put a restore_command"},
		"it is down":                    {"false", "", "archive_command fails"},
		"it cannot be read":             {"cp %p DIR/%f", "cp DIR/elsewhere/%f %p", "does not find"},
		"it can be read":                {"cp %p DIR/%f", "cp DIR/%f %p", ""},
		"it keeps a file silently":      {"test -e DIR/%f || cp %p DIR/%f", "", ""},
		"it refuses a file that it has": {"test ! -e DIR/%f && cp %p DIR/%f", "", ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			archive := testkit.Dir(t)
			history := filepath.Join(archive, "00000003.history")
			testkit.Must(t, errors.Join(os.Chmod(archive, 0o777), os.WriteFile(history, []byte(lost), 0o666), os.Chmod(history, 0o666)))
			a := newNode(t, 18, "a", func(o *engine.Options) {
				o.Settings["archive_mode"], o.Settings["archive_command"] = "on", strings.ReplaceAll(c.command, "DIR", archive)
				o.Settings["restore_command"] = strings.ReplaceAll(c.restore, "DIR", archive)
				o.Record = func(context.Context) (cluster.Record, error) { return cluster.Record{}, nil }
			})
			testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
			a.promote(2)
			testkit.Must(t, errors.Join(a.Stop(a.ctx), a.Start(a.ctx)))
			_, err := a.Settle(a.ctx)
			testkit.Must(t, err)

			if _, err = a.Promote(a.ctx, 103, cluster.Quorum{}); c.refusal == "" {
				testkit.Must(t, err)
				testkit.Eventually(t, "a restore can find the new timeline", func() (err error) {
					_, err = a.Status(a.ctx)
					for timeline := 3; timeline <= 103 && err == nil; timeline++ {
						_, err = os.Stat(filepath.Join(archive, fmt.Sprintf("%08X.history", timeline)))
					}
					return err
				})
			} else if err == nil || !strings.Contains(err.Error(), c.refusal) {
				t.Errorf("the promotion got %v, want a refusal with %q", err, c.refusal)
			}
			if text, _ := os.ReadFile(history); string(text) != lost {
				t.Errorf("the lost timeline's history is now %q", text)
			}
		})
	}
}
