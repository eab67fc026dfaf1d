package replays

import (
	"fmt"
	"strings"
)

// The reference's clocks never agree by chance, so two of its times are equal only if they have to be.
const createClocks = `create schema distinct_times;
create function distinct_times.clock_timestamp() returns timestamptz language plpgsql as $$
	declare t timestamptz := clock_timestamp();
	begin while clock_timestamp() < t + interval '2 us' loop end loop; return t; end $$;
create function distinct_times.statement_timestamp() returns timestamptz stable return statement_timestamp() + interval '1 us'`

var distinctTimes = strings.NewReplacer("clock_timestamp(", "distinct_times.clock_timestamp(", "statement_timestamp(", "distinct_times.statement_timestamp(")

// reference is a program's undisturbed run on a bare server.
type reference struct {
	answers []answer
	tables  [][]string // as committed before each step, and after the last
}

// rehearse runs a program, and drops the steps that fail, since the grammar knows nothing of types or keys.
func rehearse(dsn string, p *program) (*program, *reference, error) {
	const patiently = "Query set local lock_timeout = 0; "
	client, err := p.dial(dsn, asOutsider("10ms"))
	if err != nil {
		return nil, nil, err
	}
	outsider := watch(client)
	defer outsider.Close()
	for {
		if _, err := outsider.Must(patiently + distinctTimes.Replace(p.create())); err != nil {
			return nil, nil, err
		}
		ref, failed, err := rehearseOnce(dsn, p, outsider)
		if err != nil {
			return nil, nil, err
		} else if failed < 0 {
			_, err := outsider.Must(patiently + p.drop())
			return p, ref, err
		}
		p = p.without(failed)
	}
}

// rehearseOnce returns the first step that fails or is excluded, or -1.
func rehearseOnce(dsn string, p *program, outsider *session) (ref *reference, failed int, err error) {
	client, err := p.dial(dsn, p.settings)
	if err != nil {
		return nil, 0, err
	}
	defer client.Close()
	own, ref := watch(client), &reference{}
	for i := 0; ; i++ {
		tables, err := tablesOf(p, outsider)
		if ref.tables = append(ref.tables, tables); err != nil || i == len(p.steps) {
			return ref, -1, err
		}
		s, sender := p.steps[i], own
		if s.rival {
			sender = outsider
		}
		got, err := sender.ask(distinctTimes.Replace(p.named(s.text)))
		if err != nil || got.failure != "" && !s.mayFail || excluded(s, got) {
			return nil, i, err
		}
		ref.answers = append(ref.answers, got)
	}
}

func tablesOf(p *program, reader *session) ([]string, error) {
	got, err := reader.ask(p.named(dump))
	if err == nil && got.failure != "" {
		err = fmt.Errorf("reading the tables: %s %s", got.failure, got.detail)
	}
	return got.lines, err
}
