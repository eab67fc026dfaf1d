package replays

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"

	"holdfast/test/pgtest"
)

// fault is what befalls all the programs of a round.
type fault string

const (
	crash       fault = "a crash of the primary"
	lostBackend fault = "a lost backend"
	fullPool    fault = "a lock wait on a full pool"
)

// perRound is how many programs share a fault. A round's seeds follow each other.
const perRound = 40

func faultOf(seed int) fault {
	return []fault{crash, crash, lostBackend, crash, fullPool, crash, crash, crash, crash, crash}[seed/perRound%10]
}

// step is one line of a program.
type step struct {
	text    string // in pgtest's notation
	rival   bool   // another session sends it
	mayFail bool   // the program goes on after its error
	several bool   // it holds more than one transaction
}

// mayHaveTwoTimes follows the manual: each transaction of a Query may have its own now(), where a server has one for all.
func (s step) mayHaveTwoTimes() bool { return s.several && strings.HasPrefix(s.text, "Query") }

// program is a schema, one session's requests, and the point at which they are interrupted.
type program struct {
	seed     int
	name     string // stands in for #
	database string
	settings map[string]string
	schema   []string
	steps    []step

	// The fault comes before steps[at], unless that waits for a lock or its connection stops.
	at    int
	lock  string // a statement of a transaction that never commits
	stops int    // after so many messages, if above zero
}

func generate(seed int) *program {
	p := &program{seed: seed, name: fmt.Sprint("_", seed), database: "app", settings: map[string]string{"timezone": "UTC"}}
	d := &deriver{Rand: rand.New(rand.NewPCG(uint64(seed), 0))}
	d.plainness, d.plain = pick(d.Rand, 0, 25, 50), map[string]bool{}
	for range 2 + d.IntN(2) {
		d.themes = append(d.themes, pick(d.Rand, slices.Sorted(maps.Keys(themes))...))
	}
	encoding := "UTF8"
	if d.favours("escapes") || d.IntN(10) == 0 {
		encoding = pick(d.Rand, "UTF8", "LATIN1", "LATIN1", "SJIS")
		if encoding != "SJIS" && d.IntN(2) == 0 {
			p.database = "latin1"
		}
	}
	// The second byte of the last is a backslash.
	p.settings["client_encoding"], d.letter = encoding, map[string]string{"UTF8": "é", "LATIN1": "<e9>", "SJIS": "<95><5c>"}[encoding]
	if d.IntN(10) == 0 {
		p.settings["standard_conforming_strings"] = "off"
	}
	p.drawSchema(d)
	switch how := d.IntN(10); {
	case faultOf(seed) == fullPool, faultOf(seed) == crash && how < 1:
		d.barred = append(d.barred, "@skips")
		p.drawSteps(d)
		p.drawLock(d)
	case faultOf(seed) == lostBackend, how < 2:
		p.drawSteps(d)
		p.stops = 1 + d.IntN(16)
	default:
		p.drawSteps(d)
	}
	p.dropUnused()
	return p
}

var created = regexp.MustCompile(`^create (?:function|view) ([\w#]+)`)

// dropUnused leaves out the functions and views that nothing names.
func (p *program) dropUnused() {
	all := fmt.Sprint(p.schema, p.steps)
	p.schema = slices.DeleteFunc(p.schema, func(statement string) bool {
		name := created.FindStringSubmatch(statement)
		return name != nil && strings.Count(all, name[1]) == 1
	})
}

func (p *program) drawSchema(d *deriver) {
	p.schema = d.steps("common")
	for i, table := range []string{"a#", "b#"} {
		d.target = table
		p.schema = slices.Concat(p.schema, d.steps("table"), d.steps("fill"))
		p.schema = append(p.schema, fmt.Sprintf("alter sequence if exists %s_id_seq restart 9%d0000001", table, 2+i))
		triggers := pick(d.Rand, 0, 0, 0, 0, 1)
		if d.favours("triggers") {
			triggers += 1 - i
		}
		for range triggers {
			p.schema = append(p.schema, d.steps("trigger")...)
		}
	}
}

func (p *program) add(d *deriver, rule string) {
	d.aim()
	for _, text := range d.steps(rule) {
		var s step
		text, s.mayFail = strings.CutPrefix(text, "MAYFAIL ")
		s.text, s.several = strings.CutPrefix(text, "SEVERAL ")
		p.steps = append(p.steps, s)
	}
}

func (p *program) drawSteps(d *deriver) {
	p.add(d, "prelude")
	p.at = len(p.steps)
	kind := faultOf(p.seed)
	if d.IntN(10) < map[fault]int{crash: 1, lostBackend: 5, fullPool: 5}[kind] {
		p.add(d, "alone")
		p.add(d, "epilogue")
		return
	}
	p.add(d, "opening")
	first := len(p.steps)
	p.add(d, "body")
	if kind == crash && (d.IntN(3) == 0 || d.favours("updates") || d.favours("subqueries")) {
		for range 1 + d.IntN(2) {
			d.aim()
			p.steps = append(p.steps, step{text: "Query " + d.derive("rival", 0), rival: true})
		}
		// A replay puts the program's rows behind the rival's.
		first, d.barred = len(p.steps), append(d.barred, "@unordered")
	}
	sequel := len(p.steps)
	if d.IntN(2) == 0 {
		p.add(d, "sequel")
	}
	p.add(d, "closing")
	switch last := len(p.steps) - 1; {
	case kind != crash: // only a first statement can run again without a failover
		p.at = first
	case d.IntN(3) == 0:
		p.at = last
	case d.IntN(2) == 0:
		p.at = sequel
	default:
		p.at = first + d.IntN(last-first+1)
	}
	p.add(d, "epilogue")
}

// drawLock looks for a lock that stops the step part of the way through.
func (p *program) drawLock(d *deriver) {
	locks := []string{"lock a#", "lock b#", "lock log#", "select from a# for update skip locked", "select from b#, src# for update skip locked"}
	for key := 1000; key <= d.keys*1000; key += 1000 {
		if strings.Contains(p.steps[p.at].text, fmt.Sprint(key)) {
			insert := fmt.Sprintf("(id, k, s, ref) overriding system value values (8, %d, null, null), (9, %d, null, null)", key, key+2)
			locks = append(locks, slices.Repeat([]string{"insert into a# " + insert + "; insert into b# " + insert}, 3)...)
		}
	}
	p.lock = pick(d.Rand, locks...)
}

// without returns the program less one step.
func (p *program) without(i int) *program {
	less := *p
	if less.steps = slices.Delete(slices.Clone(p.steps), i, i+1); i < p.at {
		less.at--
	}
	return &less
}

func (p *program) named(text string) string { return strings.ReplaceAll(text, "#", p.name) }

func (p *program) create() string {
	return p.drop() + p.named("; create schema home#; set local search_path = home#; "+strings.Join(p.schema, "; "))
}

func (p *program) drop() string { return p.named("drop schema if exists home# cascade") }

// dump shows every row that a program can write.
const dump = `Query select t::text from a# t order by k; select t::text from b# t order by k; ` +
	`select t::text from src# t order by k; select t::text from log# t order by id`

// asOutsider are the settings of the other sessions.
func asOutsider(lockTimeout string) map[string]string {
	return map[string]string{"timezone": "UTC", "client_encoding": "UTF8", "session_replication_role": "replica", "lock_timeout": lockTimeout}
}

func (p *program) dial(dsn string, settings map[string]string) (*pgtest.Client, error) {
	settings = maps.Clone(settings)
	settings["database"], settings["search_path"] = p.database, p.named("home#")
	return pgtest.Dial(dsn, settings)
}

func (p *program) String() string {
	lines := []string{fmt.Sprintf("seed %d, in the database %s, with %v", p.seed, p.database, p.settings)}
	for _, statement := range p.schema {
		lines = append(lines, "    "+statement+";")
	}
	for i, s := range p.steps {
		if i == p.at {
			point := "before the next step"
			if p.lock != "" {
				point = "while the next step may wait behind: " + p.lock
			} else if p.stops > 0 {
				point = fmt.Sprintf("after %d messages of the next step", p.stops)
			}
			lines = append(lines, fmt.Sprintf("    -- %s, %s", faultOf(p.seed), point))
		}
		lines = append(lines, fmt.Sprintf("%3d %s%s", i, map[bool]string{true: "RIVAL "}[s.rival], s.text))
	}
	return strings.ReplaceAll(strings.Join(lines, "\n"), "#", "")
}
