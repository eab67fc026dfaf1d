package commit

import (
	"math"
	"slices"
	"strings"
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// The commit of a Query outside a block is part of its last statement, which has no tag if that fails.
func TestLastTagOfAQueryWaitsForItsCommit(t *testing.T) {
	const (
		copying = "copy once from stdin /* TAG */"
		twice   = "CopyData 1<0a>1<0a> | CopyDone | until ReadyForQuery"
		failed  = "ErrorResponse ERROR 23505"
		idle    = "ReadyForQuery I"
	)
	eachRig(t, func(t *testing.T, r *rig) {
		pgtest.Exec(t, r.DSN(0), `create table once (id int unique deferrable initially deferred); create table noted (id int);
			create function note() returns trigger language plpgsql as $$ begin raise notice 'checked'; return null; end $$;
			create constraint trigger note after insert on noted initially deferred for each row execute function note()`)
		for name, c := range map[string]struct {
			query, rest string
			cut         bool
			want        []string
		}{
			"replayed": {copying, twice, true, []string{failed, idle}},
			"replayed-with-a-notice": {"copy noted from stdin /* TAG */", "CopyData 1<0a> | CopyDone | until ReadyForQuery", true,
				[]string{"NoticeResponse NOTICE 00000", "CommandComplete COPY 1", idle}},
			"answered-by-the-proxy": {copying + "; deallocate all", twice, false, []string{"CommandComplete COPY 2", failed, idle}},
		} {
			t.Run(name, func(t *testing.T) {
				client, cut := pgtest.Connect(t, r.DSN(0)), r.tap.CutTagged(pgtest.ToServer, math.MaxInt)
				_, err := client.Must("Query " + strings.ReplaceAll(c.query, "TAG", cut.Tag) + " | until CopyInResponse")
				testkit.Must(t, err)
				if c.cut {
					cut.SeverCarriers()
				}
				replies, err := client.Do(c.rest)
				testkit.Must(t, err)
				got := replies.Brief()
				if !slices.Equal(got, c.want) {
					t.Fatalf("got %q, want %q", got, c.want)
				}
			})
		}
	})
}
