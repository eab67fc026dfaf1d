package postgres_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"holdfast/internal/agent/engine"
	"holdfast/internal/tools/testkit"
)

func TestAPrimarysGateRestampsUnderAPathWithAPercentSign(t *testing.T) {
	t.Parallel()
	a := newNode(t, 18, "a", func(o *engine.Options) {
		o.Dir = filepath.Join(o.Dir, "100%")
		testkit.Must(t, os.Mkdir(o.Dir, 0o755))
	})
	testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
	a.promote(2)
	own := filepath.Join(a.opts.Dir, "server")
	a.exec("copy (select where false) to program 'mkdir "+own+"/space'", "create tablespace space location '"+own+"/space'", "checkpoint")
	testkit.Eventually(t, "the agent's stamp", func() error {
		_, err := a.Status(a.ctx)
		_, missing := os.Stat(filepath.Join(own, "tablespaces"))
		return errors.Join(err, missing)
	})
	note := filepath.Join(own, "restamp."+a.text("(select oid from pg_tablespace where spcname = 'space')"))
	testkit.Eventually(t, "the gate's stamp", func() error {
		a.exec("checkpoint")
		_, err := os.Stat(note)
		return err
	})
}
