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

// The archive has the label of an earlier founding, and a run of timelines that has grown into the next block.
func TestAFoundingBeginsAboveEveryTimelineOfTheArchive(t *testing.T) {
	t.Parallel()
	const others = "1\t0/1\tanother cluster's\n"
	for name, settings := range map[string]map[string]string{
		"it refuses a file that it has": {"archive_command": "test ! -e DIR/%f && cp %p DIR/%f"},
		"it keeps a file silently":      {"archive_command": "test -e DIR/%f || cp %p DIR/%f"},
		"it can be read":                {"archive_command": "cp %p DIR/%f", "restore_command": "cp DIR/%f %p"},
		"it is a library":               {"archive_library": "basic_archive", "basic_archive.archive_directory": "DIR", "restore_command": "cp DIR/%f %p"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			archive := testkit.Dir(t)
			testkit.Must(t, os.Chmod(archive, 0o777))
			had := []string{"000000000000000000000000.00000001.backup", "000000C7.history", "000000C8.history"}
			for _, file := range had {
				testkit.Must(t, errors.Join(os.WriteFile(filepath.Join(archive, file), []byte(others), 0o666), os.Chmod(filepath.Join(archive, file), 0o666)))
			}
			a := newNode(t, 18, "a", func(o *engine.Options) {
				o.Settings["archive_mode"] = "on"
				for name, value := range settings {
					o.Settings[name] = strings.ReplaceAll(value, "DIR", archive)
				}
				o.Record = func(context.Context) (cluster.Record, error) { return cluster.Record{Founding: 7}, nil }
			})
			testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
			a.promote(2)
			testkit.Must(t, errors.Join(a.Stop(a.ctx), a.Start(a.ctx)))
			_, err := a.Settle(a.ctx)
			testkit.Must(t, err)
			if _, err = a.Promote(a.ctx, 103, cluster.Quorum{}); !errors.Is(err, cluster.EpochTaken(301)) {
				t.Fatalf("the promotion got %v", err)
			}

			a.promote(301)
			testkit.Eventually(t, "a restore can find the new timeline, and a founding its label", func() (err error) {
				_, err = a.Status(a.ctx)
				for timeline := 3; timeline <= 301 && err == nil; timeline++ {
					_, err = os.Stat(filepath.Join(archive, fmt.Sprintf("%08X.history", timeline)))
				}
				_, unlabelled := os.Stat(filepath.Join(archive, "000000000000000000000000.00000003.backup"))
				return errors.Join(err, unlabelled)
			})
			for _, file := range had {
				if text, _ := os.ReadFile(filepath.Join(archive, file)); string(text) != others {
					t.Errorf("%s is now %q", file, text)
				}
			}
		})
	}
}
