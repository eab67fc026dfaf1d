package probe

import (
	"crypto/sha256"
	"fmt"
	"strings"
)

// No SQL sets a transaction's time. But PL/pgSQL finds now() by the search path, so a replay can put a schema ahead of pg_catalog
// whose now() gives the time that its client has seen. The agent installs that beside its event trigger. See journal/generated-values.md.

const (
	// ClockSchema has the name of another session's temporary schema, so that dumps, tools and the proxies' copy of the catalog leave it out.
	ClockSchema = "pg_toast_temp_holdfast"
	// ClockSetting has a ClockProof.
	ClockSetting = "holdfast.time"
	// StampMark may follow the time in that, and then what clock_timestamp() and statement_timestamp() give a trigger of the statement's own table.
	StampMark = "|"
)

// ClockProof is a time, behind 64 digits which show that a proxy has given it to one transaction. Otherwise any role could backdate what a trigger stores.
// began is that transaction's own now(), in binary.
func ClockProof(secret string, pid uint32, began []byte, time string) string {
	return fmt.Sprintf("%x%s", sha256.Sum256(fmt.Appendf(nil, "%s clock %d %x %s", secret, pid, began, time)), time)
}

// OlderClockProof is the same for the schema of the release before, which stands until the primary's agent is upgraded.
// It covers no transaction, so it ends in a third part, which that schema ignores and for which the present one refuses it.
func OlderClockProof(secret string, pid uint32, time string) string {
	time += strings.Repeat(StampMark, 2-strings.Count(time, StampMark)) + "older"
	return fmt.Sprintf("%x%s", sha256.Sum256(fmt.Append(nil, secret, " time ", pid, " ", time)), time)
}

var spellClock = strings.NewReplacer("SCHEMA", ClockSchema, "SETTING", ClockSetting, "PATH", "@current_setting('search_path')").Replace

var (
	// LendClock takes both proofs, and fails unless now() then gives their time. What it puts ahead of the path has 48 characters.
	LendClock = Qualified(spellClock(`select @set_config('SETTING', case when @to_regprocedure('SCHEMA.lent()') is null then $2 else $1 end, true),
 @set_config('search_path', @concat(@rpad(@concat('SCHEMA',
 case when @strpos(@lower(PATH), 'pg_catalog') = 0 then ', pg_catalog' end, case when @btrim(PATH) <> '' then ',' end), 48), PATH), true),
 cast(case when SCHEMA.now() <> @now() and @to_regprocedure('now()') = @to_regprocedure('SCHEMA.now()') then 'now()' else 'the_kept_time()' end as @regprocedure)`))

	// ReturnClock undoes that.
	ReturnClock = Qualified(spellClock(`select @set_config('SETTING', '', true), @set_config('search_path', @substr(PATH, 49), true) where @starts_with(PATH, 'SCHEMA')`))
)
