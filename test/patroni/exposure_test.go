package patroni

import (
	"errors"
	"testing"
	"time"

	"holdfast/internal/tools/testkit"
)

func TestAProcedureThatSkipsTheStandbysShowsNobodyItsCommit(t *testing.T) {
	r, ctx := start(t), testkit.LongContext(t)
	writer, reader, direct := testkit.Connect(t, r.dsns[0]), testkit.Connect(t, r.dsns[1]), r.primary().URL.String()
	r.run(writer, `create table note (text text);
		create procedure store() language plpgsql as $$ begin insert into note values ('hasty'); set local synchronous_commit = off; commit; end $$`)
	const read = "select count(*)::text from note"
	r.run(reader, "begin; "+read)
	watcher, resume := testkit.Connect(t, direct), testkit.StopSenders(t, direct, "true")
	called, seen := make(chan error, 1), make(chan string, 1)
	go func() {
		_, err := writer.Exec(ctx, "call store()")
		called <- err
	}()
	testkit.Eventually(t, "the primary to show the row", func() error {
		if answer(ctx, watcher, read) != "1" {
			return errors.New("it does not")
		}
		return nil
	})
	go func() { seen <- answer(ctx, reader, read) }()
	time.Sleep(100 * time.Millisecond)
	early := len(seen) + len(called)
	resume()
	if got, err := <-seen, <-called; early != 0 || got != "1" || err != nil {
		t.Errorf("%d were answered while no standby had the row; the count is %s, and the call gave %v", early, got, err)
	}
}
