package session

import (
	"slices"
	"testing"

	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
)

func TestLockStatementsAreCounted(t *testing.T) {
	one, two, pair := probe.AdvisoryLock{Key: 1}, probe.AdvisoryLock{Key: 2}, probe.AdvisoryLock{Key: -1<<32 | 1, Pair: true, Shared: true}
	before := Locks{{one, 2}, {two, 1}, {pair, 1}}
	for text, want := range map[string]Locks{
		"select pg_advisory_lock(1)":                                                  {{one, 3}, {two, 1}, {pair, 1}},
		`SELECT pg_catalog."pg_advisory_lock"($1::bigint) AS x; `:                     {{one, 2}, {two, 2}, {pair, 1}},
		"select pg_try_advisory_lock_shared(- 1, '1'), pg_advisory_unlock(2)":         {{one, 2}, {pair, 2}},
		"select pg_advisory_lock_shared(hashtext('a'), 1)":                            {{one, 2}, {two, 1}, {pair, 2}},
		"select pg_advisory_lock(0 + 1)":                                              {{one, Uncounted}, {two, Uncounted}, {pair, 1}},
		"select case when pg_try_advisory_lock(1) then extract(epoch from now()) end": {{one, 3}, {two, 1}, {pair, 1}},
		"select case when pg_try_advisory_lock(3) then pg_advisory_unlock(3) end":     before,
		"select case when false then pg_try_advisory_lock(1) end":                     {{one, Uncounted}, {two, 1}, {pair, 1}},
		"select pg_try_advisory_lock(1) and false":                                    {{one, Uncounted}, {two, 1}, {pair, 1}},
		"select pg_advisory_unlock(1) where false":                                    {{one, Uncounted}, {two, 1}, {pair, 1}},
		"select pg_advisory_unlock_all(), pg_advisory_lock(1)":                        {{one, 1}},
		"select pg_advisory_lock(1) from t":                                           nil,
		"select pg_advisory_lock(1), generate_series(1, 2)":                           nil,
		"select (select pg_advisory_lock(1))":                                         nil,
		"select pg_advisory_lock(1) limit 0":                                          nil,
		"select pg_try_advisory_lock(1)::text between 'a' and 'z'":                    nil,
		"select (pg_try_advisory_lock(1)::text::pair).*":                              nil,
		"explain select pg_advisory_lock(1)":                                          nil,
	} {
		st := effects.Statement{Flags: effects.SessionLock}
		calls := st.LockCalls([]byte(text), effects.Lexing{}, func(int) (int64, bool) { return 2, true })
		if (calls == nil) != (want == nil) {
			t.Errorf("%s has the calls %v", text, calls)
			continue
		}
		listed, _ := want.Each()
		if got := before.After(calls, slices.Compact(listed)); !slices.Equal(got, want) {
			t.Errorf("%s leaves %v, want %v", text, got, want)
		}
	}
}
