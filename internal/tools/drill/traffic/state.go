package traffic

import (
	"fmt"
	"strings"
)

// variants is the number of different texts that sessions prepare under the
// same name. Each text returns its own number, and reads its own setting.
const variants = 16

const (
	moveSQL    = "UPDATE drill_trucks SET moves = moves + 1, prev_op = last_op, last_op = $2 WHERE id = $1 RETURNING moves, prev_op"
	loadSQL    = "INSERT INTO drill_loads (op, truck) VALUES ($1, $2)"
	tallySQL   = "SELECT count(*), sum(moves) FROM drill_trucks WHERE id < 100000 AND moves >= $1"
	bookingSQL = loadSQL + " RETURNING id"
)

// state is what a session has told the server to remember. No two sessions
// share a value, so one that leaks names its owner.
type state struct {
	cfg     *Config
	owner   string
	variant int
	watched int // the setting that ordinary statements read, and Retune changes
	tuning  int // how many times it has changed

	want               string // what those statements should see
	tenantSQL          string // reads it
	lookupSQL, pingSQL string
}

func newState(cfg *Config, session int) state {
	s := state{cfg: cfg, owner: fmt.Sprintf("desk-%d-%d", cfg.Shard, session), variant: session % variants}
	if cfg.App {
		s.variant = 0 // all sessions have the same texts
	}
	tenant := "'none'"
	if s.want = "none"; cfg.checksState() {
		s.watched = s.variant * (cfg.Settings - 1) / (variants - 1)
		s.want = s.value(s.watched)
		tenant = s.read(s.watched)
	}
	s.tenantSQL = tenant
	s.lookupSQL = fmt.Sprintf("SELECT moves, last_op, %d, %s FROM drill_trucks WHERE id = $1", s.variant, tenant)
	s.pingSQL = "INSERT INTO drill_pings VALUES ($1, $2, " + tenant + ", $3)"
	return s
}

func (s *state) name(setting int) string {
	if setting == 0 && s.cfg.App {
		return "app.user_id"
	}
	if setting == 0 && !s.cfg.CustomOnly {
		return "application_name"
	}
	return fmt.Sprintf("app.s%03d", setting)
}

func (s *state) value(setting int) string {
	if setting == s.watched {
		return fmt.Sprintf("%s.%d.%d", s.owner, setting, s.tuning)
	}
	return fmt.Sprintf("%s.%d", s.owner, setting)
}

func (s *state) read(setting int) string { return "current_setting('" + s.name(setting) + "')" }

func (s *state) set(setting int) string {
	return "SET " + s.name(setting) + " = '" + s.value(setting) + "'"
}

// retuned is the state after the watched setting has changed once more.
func (s state) retuned() state {
	s.tuning++
	s.want = s.value(s.watched)
	return s
}

// join describes every setting in turn.
func (s *state) join(describe func(setting int) string, separator string) string {
	parts := make([]string, s.cfg.Settings)
	for setting := range parts {
		parts[setting] = describe(setting)
	}
	return strings.Join(parts, separator)
}
