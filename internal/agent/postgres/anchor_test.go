package postgres_test

import (
	"errors"
	"strings"
	"testing"

	"holdfast/internal/tools/testkit"
)

const (
	unanchor = "revoke all on tablespace pg_global from pg_execute_server_program cascade"
	anchored = "exists (select from pg_shdepend where refobjid = 'holdfast_agent'::regrole and classid = 'pg_tablespace'::regclass)"
)

func TestTheAgentsRoleOutlastsADropAndARename(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a := newNode(t, version, "a")
		testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
		a.promote(2)
		wantKept := func() {
			t.Helper()
			a.exec("reassign owned by holdfast_agent to postgres", "drop owned by holdfast_agent")
			if _, err := a.connect().Exec(a.ctx, "drop role holdfast_agent"); err == nil || !strings.Contains(err.Error(), "2BP01") {
				t.Fatalf("DROP ROLE gives %v", err)
			}
		}
		wantKept()

		a.exec(unanchor) // as an earlier release left it
		a.want(anchored, "false")
		testkit.Must(t, errors.Join(a.Stop(a.ctx), a.Start(a.ctx)))
		a.promote(3)
		a.tendUntil(anchored)
		wantKept()

		role := a.text("'holdfast_agent'::regrole::oid")
		a.exec("alter role holdfast_agent rename to other")
		testkit.Eventually(t, "the role to have its name again", func() error {
			if _, err := a.Status(a.ctx); err != nil {
				return err
			}
			if name := a.text(role + "::regrole"); name != "holdfast_agent" {
				return errors.New("it is " + name)
			}
			return nil
		})
		a.tendUntil("true") // which logs in anew
	})
}
