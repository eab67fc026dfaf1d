package replays

import (
	"cmp"
	"crypto/md5"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// freshValue finds what differs from run to run: UUIDs, digests, times, seconds since 1970, and ids.
// Each sequence of a schema has its own second digit.
var freshValue = regexp.MustCompile(`[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}|\b[0-9a-f]{32}\b|` +
	`2(?:0[2-9]|1\d)\d-\d\d-\d\d[ T]\d\d:\d\d:\d\d(?:\.\d+)?|\b[1-9]\d{9}\.\d{6}|9[1-4]0\d{6}`)

const timeLayout = "2006-01-02 15:04:05.999999"

// kindOf names the values that a client may send back.
func kindOf(value string) string {
	switch {
	case len(value) == 9:
		return "ID"
	case len(value) == 36:
		return "UUID"
	case strings.Contains(value, ":"):
		return "TIME"
	}
	return ""
}

// value is one occurrence of a fresh value.
type value struct {
	text   string
	source string // values of one source are compared: a sequence, "time" or "random"
	rank   int64
}

func parseValue(text string) value {
	v := value{text: text, source: "time"}
	switch {
	case kindOf(text) == "ID":
		v.source = "sequence " + text[:2]
		v.rank, _ = strconv.ParseInt(text, 10, 64) // the pattern has checked it
	case kindOf(text) == "TIME":
		at, _ := time.Parse(timeLayout, strings.Replace(text, "T", " ", 1)) // as above
		if at.Year() >= 2100 {                                              // the grammar has added a century
			at = at.AddDate(-100, 0, 0)
		}
		v.rank = at.UnixMicro()
	case strings.Contains(text, "."):
		v.rank, _ = strconv.ParseInt(strings.Replace(text, ".", "", 1), 10, 64) // as above
	default:
		v.source = "random"
	}
	return v
}

// abstract takes the fresh values out of some lines. The digest of one counts as that value.
func abstract(lines []string) (shape []string, values []value) {
	digested := map[string]string{}
	for _, text := range freshValue.FindAllString(strings.Join(lines, "\n"), -1) {
		digested[fmt.Sprintf("%x", md5.Sum([]byte(text)))] = text
	}
	for _, line := range lines {
		shape = append(shape, freshValue.ReplaceAllStringFunc(line, func(text string) string {
			v := parseValue(cmp.Or(digested[text], text))
			values = append(values, v)
			return "<" + v.source + ">"
		}))
	}
	return shape, values
}

// differ says how two runs differ, other than in fresh values with one pattern of equality and order.
// Values of the ignored source are not compared.
func differ(want, got []string, ignored string) string {
	wantShape, wantValues := abstract(want)
	gotShape, gotValues := abstract(got)
	if !slices.Equal(wantShape, gotShape) {
		i := 0
		for i < min(len(want), len(got))-1 && wantShape[i] == gotShape[i] {
			i++
		}
		return fmt.Sprintf("it has %q in place of %q", gotShape[i], wantShape[i])
	}
	for i, w1 := range wantValues {
		for j, w2 := range wantValues[:i] {
			if w1.source != w2.source || w1.source == ignored {
				continue
			}
			g1, g2 := gotValues[i], gotValues[j]
			wanted, found := relation(w2, w1), relation(g2, g1)
			// A real clock may give one time twice.
			if wanted != found && (w1.source != "time" || found != "equal to") {
				return fmt.Sprintf("%s should be %s %s (%s)", g2.text, wanted, g1.text, w1.source)
			}
		}
	}
	return ""
}

func relation(a, b value) string {
	if a.source == "random" && a.text != b.text {
		return "other than"
	}
	return []string{"below", "equal to", "above"}[1+cmp.Compare(a.rank, b.rank)]
}

// refusals are the errors that the manual allows in place of an answer.
var refusals = []string{"ERROR 40001", "ERROR 08007", "ERROR 57P03", "ERROR 53300", "ERROR 55000", "ERROR 0A000", "FATAL 08006"}

// judge compares a disturbed run with the reference, and says what is wrong with it.
func (r *run) judge() string {
	if r.err != nil {
		return r.err.Error()
	}
	done := len(r.answers)
	states := r.ref.tables[done : done+1]
	if failure := r.refusal.failure; failure != "" {
		switch s := r.steps[done]; {
		case s.rival: // it may have committed or not
			return ""
		case !slices.Contains(refusals, failure):
			return fmt.Sprintf("step %d got %s %s", done, failure, r.refusal.detail)
		case s.several && (failure == "ERROR 08007" || !strings.HasPrefix(r.refusal.lines[0], "error") || strings.Count(s.text, "Sync") > 1):
			return "" // some of its transactions may have committed
		case failure == "ERROR 08007":
			states = r.ref.tables[done : done+2]
		}
	}
	var difference, ignored string
	if slices.ContainsFunc(r.steps, step.mayHaveTwoTimes) {
		ignored = "time"
	}
	for _, tables := range states {
		if difference = differ(history(r.ref.answers[:done], tables), history(r.answers, r.tables), ignored); difference == "" {
			break
		}
	}
	return difference
}

func history(answers []answer, tables []string) (lines []string) {
	for i, a := range answers {
		for _, line := range a.lines {
			lines = append(lines, fmt.Sprintf("%3d %s", i, line))
		}
	}
	for _, line := range tables {
		lines = append(lines, "end "+line)
	}
	return lines
}

func TestTheOracleTellsRunsApart(t *testing.T) {
	const (
		early, late = "2030-01-01 00:00:00.5+00", "2030-01-01T00:00:01+00:00"
		one, other  = "11111111-1111-4111-8111-111111111111", "22222222-2222-4222-8222-222222222222"
	)
	for _, c := range []struct {
		want, got string
		same      bool
	}{
		{"910000001 910000002 5910000001", "910000034 910000040 5910000034", true},
		{"910000001 910000001", "910000001 910000034", false},
		{"910000001 910000002", "910000034 910000002", false},
		{"910000001", "920000001", false},
		{one + " " + one, other + " " + other, true},
		{one + " " + one, one + " " + other, false},
		{one + " " + other, one + " " + one, false},
		{early + " " + early, "2031-01-01 00:00:00+00 " + early, false},
		{early + " " + late, "2030-01-01 00:00:01+00 " + late, true},
		{early + " " + late, "2030-01-01 00:00:02+00 " + late, false},
		{fmt.Sprintf("910000001 %x", md5.Sum([]byte("910000001"))), fmt.Sprintf("910000034 %x", md5.Sum([]byte("910000001"))), false},
		{"UPDATE 1", "UPDATE 2", false},
	} {
		if difference := differ([]string{c.want}, []string{c.got}, ""); (difference == "") != c.same {
			t.Errorf("%q against %q: %q", c.got, c.want, difference)
		}
	}
}
