package serverlog

import (
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"testing"
)

const prefix = "%m [%-6p] %q%u@%d %v "

// logs have the same in each format: a message without a session, a statement of two lines, an Execute and an error.
var logs = map[string]string{
	"stderr": `2030-01-31 12:00:00.000 UTC [7     ] LOG:  checkpoint starting: time
2030-01-31 12:00:00.000 UTC [9     ] ann@shop 3/0 LOG:  00000: duration: 0.1 ms  statement: execute "p"
	('secret')
2030-01-31 12:00:00.000 UTC [9     ] ann@shop 3/0 DETAIL:  prepare: prepare p as select $1
cp: cannot stat 'x'
2030-01-31 12:00:00.000 UTC [9     ] ann@shop 3/5 LOG:  duration: 0.1 ms  bind s1: select 2
2030-01-31 12:00:00.000 UTC [9     ] ann@shop 3/5 LOG:  duration: 0.1 ms  execute s1: select 2
2030-01-31 12:00:00.000 UTC [9     ] ann@shop 3/6 ERROR:  could not serialize
2030-01-31 12:00:00.000 UTC [9     ] ann@shop 3/6 STATEMENT:  commit
`,
	"csvlog": `2030-01-31 12:00:00.000 UTC,,,7,,7,1,,x,,0,LOG,00000,"checkpoint starting: time",,,,,,,,,""
2030-01-31 12:00:00.000 UTC,"ann","shop",9,"h",9,1,"",x,3/0,0,LOG,00000,"duration: 0.1 ms  statement: execute ""p""
('secret')","prepare: prepare p as select $1",,,,,,,,""
2030-01-31 12:00:00.000 UTC,"ann","shop",9,"h",9,1,"",x,3/5,0,LOG,00000,"duration: 0.1 ms  execute s1: select 2",,,,,,,,,""
2030-01-31 12:00:00.000 UTC,"ann","shop",9,"h",9,1,"",x,3/6,0,ERROR,40001,"could not serialize",,,,,,"commit",,,""
`,
	"jsonlog": `{"timestamp":"x","session_id":"7","error_severity":"LOG","message":"checkpoint starting: time"}
{"timestamp":"x","user":"ann","dbname":"shop","session_id":"9","vxid":"3/0","error_severity":"LOG","message":"duration: 0.1 ms  statement: execute \"p\"\n('secret')","detail":"prepare: prepare p as select $1"}
{"timestamp":"x","user":"ann","dbname":"shop","session_id":"9","vxid":"3/5","error_severity":"LOG","message":"duration: 0.1 ms  execute s1: select 2"}
{"timestamp":"x","user":"ann","dbname":"shop","session_id":"9","vxid":"3/6","error_severity":"ERROR","message":"could not serialize","statement":"commit"}
`,
}

func read(from io.Reader) (got []string, skipped Skipped, err error) {
	skipped, err = Read(from, prefix, func(st *Statement) error {
		got = append(got, fmt.Sprintf("%s %s@%s %q %q %q %t %t", st.Session, st.User, st.Database, st.Transaction,
			strings.TrimSpace(string(st.Text)), strings.TrimSpace(string(st.Prepare)), st.Extended, st.Failed))
		return nil
	})
	return got, skipped, err
}

var want = []string{
	`9 ann@shop "" "execute \"p\"\n('secret')" "prepare p as select $1" false false`,
	`9 ann@shop "3/5" "select 2" "" true false`,
	`9 ann@shop "3/6" "commit" "" false true`,
}

func TestEachFormatGivesTheSameStatements(t *testing.T) {
	for format, log := range logs {
		if got, _, err := read(strings.NewReader(log)); err != nil || !slices.Equal(got, want) {
			t.Errorf("%s gave %q, %v", format, got, err)
		}
	}
}

func TestALogThatIsCutWithinAnEntryIsRefused(t *testing.T) {
	for format, log := range logs {
		for end := strings.Index(log, "\n") + 2; end < len(log); end++ {
			_, _, err := read(strings.NewReader(log[:end]))
			whole := log[end-1] == '\n' && (format != "csvlog" || log[end] != '(')
			if whole != (err == nil) || err != nil && (!strings.Contains(err.Error(), "it is cut") || strings.Contains(err.Error(), "secret")) {
				t.Fatalf("%s cut at %d gave %v", format, end, err)
			}
		}
	}
}

func TestAForeignFileIsRefused(t *testing.T) {
	for file, advice := range map[string]string{
		"\x1f\x8b\x08\x00\x00secret":                  "compressed",
		strings.Repeat("GET /secret HTTP/1.1\n", 500): "--prefix",
		"2030-01-31 12:00:00 UTC ann LOG:  secret\n":  "--prefix",
		`{"timestamp":"x","level":"secret"}` + "\n":   "line 1 is no entry of PostgreSQL's jsonlog",
		logs["jsonlog"][40:]:                          "from its first line on",
		logs["jsonlog"] + logs["csvlog"]:              "line 5 is no entry",
		logs["csvlog"] + "secret,in,a,spreadsheet\n":  "line 6 is no entry of PostgreSQL's csvlog",
	} {
		if _, _, err := read(strings.NewReader(file)); err == nil || !strings.Contains(err.Error(), advice) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%.30q gave %v", file, err)
		}
	}
}

type endless byte

func (b endless) Read(into []byte) (int, error) {
	for i := range into {
		into[i] = byte(b)
	}
	return len(into), nil
}

func TestAHugeEntryIsPassedOverWithoutBeingHeld(t *testing.T) {
	const size = 20 * LongestEntry
	for format, log := range logs {
		head, tail, _ := strings.Cut(log, "secret")
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		got, skipped, err := read(io.MultiReader(strings.NewReader(head), io.LimitReader(endless('x'), size), strings.NewReader(tail)))
		runtime.ReadMemStats(&after)
		if used := after.TotalAlloc - before.TotalAlloc; err != nil || skipped.Long != 1 || !slices.Equal(got, want[1:]) || used > size/2 {
			t.Errorf("%s gave %d statements, %+v and %v, and took %d bytes", format, len(got), skipped, err, used)
		}
	}
}

func FuzzRead(f *testing.F) {
	for _, log := range logs {
		f.Add(log, prefix)
	}
	f.Fuzz(func(t *testing.T, log, prefix string) {
		_, _ = Read(strings.NewReader(log), prefix, func(st *Statement) error {
			if len(st.Text) > 3*len(log) { // JSON replaces a bad byte by three
				t.Fatal("a statement is longer than its log")
			}
			return nil
		})
	})
}
