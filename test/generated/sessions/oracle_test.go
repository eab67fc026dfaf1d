package sessions

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// rig compares a cluster with a bare server.
type rig struct{ reference, cluster *server }

// difference is a step whose replies no direct connection gives.
type difference struct {
	at        int
	got, want pgtest.Replies
}

func (d *difference) describe(p program) string {
	got, want := d.got, d.want
	if len(got) > 1 && len(want) > 1 && got[len(got)-1] == want[len(want)-1] { // the parameters
		got, want = got[:len(got)-1], want[:len(want)-1]
	}
	return fmt.Sprintf("%s\n  directly:\n%s\n  through the proxy:\n%s\nThe program:\n%s", p[d.at], want, got, p[:d.at+1])
}

// refusal matches the errors that docs/custom-settings.md and docs/compatibility.md state for a setting
// that may be unset, and for code that could reset a startup parameter.
var refusal = regexp.MustCompile(`^ERROR (40001|0A000) .*cannot be (shown as unset|reset to its value from the startup packet)`)

// departs reports whether got leaves want in a way that the manual states: by a refusal, or because with every backend busy
// the proxy accepts a bare prepare unseen. The session then differs from its direct twin, so the program ends there.
func departs(got, want pgtest.Replies) bool {
	for i, reply := range got[:min(len(got), len(want))] {
		if reply != want[i] {
			return refusal.MatchString(reply.Brief+" "+reply.Detail) ||
				reply.Type == "ParseComplete" && want[i].Type == "ErrorResponse" && slices.Contains([]string{"ReadyForQuery", "ParseComplete"}, got[i+1].Type)
		}
	}
	return false
}

func (r *rig) directly(p program, forgets func(int) bool) []pgtest.Replies {
	replies, err := r.reference.run(p, conduct{forgets: forgets})
	testkit.Must(r.reference.t, err)
	return replies
}

func isNotice(reply pgtest.Reply) bool { return reply.Type == "NoticeResponse" }

func withoutNotices(replies pgtest.Replies) pgtest.Replies {
	return slices.DeleteFunc(slices.Clone(replies), isNotice)
}

// explained reports whether each reply is one that a direct connection gave in its place. Parsing and planning
// can raise notices, so those may come at any place and repeat, but none that every direct run had may be missing.
func explained(got pgtest.Replies, at int, histories [][]pgtest.Replies) bool {
	some := func(has func(pgtest.Replies) bool) bool {
		return slices.ContainsFunc(histories, func(h []pgtest.Replies) bool { return has(h[at]) })
	}
	for i, reply := range withoutNotices(got) {
		if !some(func(want pgtest.Replies) bool { want = withoutNotices(want); return i < len(want) && want[i] == reply }) {
			return false
		}
	}
	for _, reply := range slices.Concat(got, histories[0][at]) {
		given := slices.Contains(got, reply)
		if !given && reply.Brief == "WARNING 22P06" {
			continue // a few warnings can be missing (docs/compatibility.md): this one comes as a function is compiled
		}
		if isNotice(reply) && !some(func(want pgtest.Replies) bool { return slices.Contains(want, reply) == given }) {
			return false
		}
	}
	return true
}

// plainSetting matches a step that can cache nothing.
var plainSetting = regexp.MustCompile(`^(Query|Run) (set|reset|show|begin|rollback|savepoint|discard)\b[^|;]*(\| Sync)?$`)

// compare runs a program on both sides. It returns the first difference, and how many steps agreed before it.
//
// PostgreSQL itself has several answers where a session has cached something and then changed what that rests on: it may
// parse and plan again at any time (docs/compatibility.md). So a step that differs is compared with further direct runs, in
// which that happens before every step, or before one of the session's own. None of those has another session's answer.
func (r *rig) compare(p program, settle time.Duration) (*difference, int) {
	histories := [][]pgtest.Replies{r.directly(p, nil)}
	all, err := r.cluster.run(p, conduct{settle: settle})
	const always = -1
	tried := map[int]bool{}
	for at, got := range all {
		if departs(got, histories[0][at]) {
			return nil, at
		}
		moments := []int{always}
		for i, s := range slices.Backward(p[:at]) {
			if s.who == p[at].who && strings.HasPrefix(s.text, "login") {
				break
			} else if s.who == p[at].who && !plainSetting.MatchString(s.text) {
				moments = append(moments, i)
			}
		}
		for _, moment := range moments {
			if !tried[moment] && !explained(got, at, histories) {
				tried[moment] = true
				histories = append(histories, r.directly(p, func(i int) bool { return moment == always || moment == i }))
			}
		}
		if !explained(got, at, histories) && !r.keepsItsMeaning(p, at, moments[1:], got, histories) {
			return &difference{at, got, histories[0][at]}, at
		}
	}
	if err != nil {
		return &difference{len(all), pgtest.Replies{{Type: "Silence", Brief: err.Error()}}, histories[0][len(all)]}, len(all)
	}
	return nil, len(p)
}

var (
	prepares      = regexp.MustCompile(`\b(Parse|prepare) p\d`)
	executes      = regexp.MustCompile(`\b(Call|Bind -|execute) p\d`)
	altersLiteral = regexp.MustCompile(`^(Query|Run) (reset|set|set local|select \S+\(')\s?(timezone|datestyle|intervalstyle|array_nulls|transform_null|standard_conf)[^|]*(\| Sync)?$`)
)

// keepsItsMeaning covers the same difference the other way round. PostgreSQL has parsed a statement again and the proxy has
// not, so that its literals mean what they did when it was prepared. A direct run shows that if it omits the later SETs.
func (r *rig) keepsItsMeaning(p program, at int, moments []int, got pgtest.Replies, histories [][]pgtest.Replies) bool {
	if !executes.MatchString(p[at].text) {
		return false
	}
	for _, moment := range moments {
		unchanged := slices.Clone(p[:at+1])
		for i := moment + 1; i < at; i++ {
			if p[i].who == p[at].who && altersLiteral.MatchString(p[i].text) {
				unchanged[i].text = "Sync"
			}
		}
		if prepares.MatchString(p[moment].text) && !slices.Equal(unchanged, p[:at+1]) &&
			explained(got, at, append(slices.Clone(histories), r.directly(unchanged, nil))) {
			return true
		}
	}
	return false
}

// The manual gives the proxy about 0.1 s to learn of a reload, and 2 s for some settings.
const (
	briefly = 200 * time.Millisecond
	amply   = 3 * time.Second
)

// check is compare, but a difference that a slow machine can cause must show again, with more time.
func (r *rig) check(p program) (d *difference, agreed int) {
	wiped := r.cluster.reloaded // undoing the last program's reload is one too
	d, agreed = r.compare(p, briefly)
	for range 2 {
		if d == nil || !wiped && !d.timedOut() && !p[:d.at].has("reload ") {
			break
		}
		r.cluster.t.Logf("trying again after a difference at %s", p[d.at])
		if again, _ := r.cluster.run(p[:d.at+1], conduct{settle: amply}); !d.timedOut() && len(again) > d.at && slices.Equal(again[d.at], d.got) {
			break
		}
		d, agreed = r.compare(p, amply)
	}
	return d, agreed
}

func (d *difference) timedOut() bool {
	return slices.ContainsFunc(d.got, func(r pgtest.Reply) bool {
		return r.Type == "Silence" || strings.HasSuffix(r.Brief, " 53300") || strings.HasSuffix(r.Brief, " 57P03")
	})
}

// reduce drops steps for as long as the last one keeps both of its answers.
func (r *rig) reduce(p program, d *difference, limit time.Duration) program {
	p = p[:d.at+1]
	gives := func(s *server, p program, c conduct, want pgtest.Replies) bool {
		all, err := s.run(p, c)
		if err != nil {
			return false
		}
		last := all[len(p)-1]
		return slices.Equal(last[:len(last)-1], want[:len(want)-1])
	}
	deadline := time.Now().Add(limit)
	for size := len(p) / 3; size > 0; size /= 2 {
		for end := len(p) - 1; end > 0 && time.Now().Before(deadline); end -= size {
			from := max(0, end-size)
			shorter := slices.Clone(p[:from])
			for _, s := range p[from:end] {
				if size > 1 && holdsTogether(s) {
					shorter = append(shorter, s)
				}
			}
			shorter = append(shorter, p[end:]...)
			forgetful := conduct{forgets: func(i int) bool { return i == len(shorter)-1 }}
			if len(shorter) < len(p) && !waits(shorter) && gives(r.reference, shorter, conduct{}, d.want) &&
				gives(r.cluster, shorter, conduct{settle: briefly}, d.got) && !gives(r.reference, shorter, forgetful, d.got) {
				p = shorter
			}
		}
	}
	return p
}

func firstWord(s step) string {
	words := append(strings.Fields(s.text), "", "")
	if words[0] == "login" || words[1] == "rollback" && words[2] == "to" {
		return words[0]
	}
	return words[1]
}

func holdsTogether(s step) bool {
	return slices.Contains([]string{"login", "commit", "rollback"}, firstWord(s))
}

// waits reports whether a step could wait for a block that ends later.
func waits(p program) bool {
	blocked := ""
	for _, s := range p {
		switch word := firstWord(s); {
		case blocked == s.who && holdsTogether(s):
			blocked = ""
		case blocked != "" && (word == "begin" || s.who == admin || s.who == onPrimary && !strings.HasPrefix(s.text, "reload")):
			return true
		case word == "begin":
			blocked = s.who
		}
	}
	return false
}
