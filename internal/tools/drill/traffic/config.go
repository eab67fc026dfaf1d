// Package traffic plays a freight dispatcher's application against any server
// that speaks PostgreSQL's protocol, through real drivers, and records what
// each client sent and got. It never retries an operation.
package traffic

import (
	"errors"
	"fmt"
	"math"
	"net/url"
	"slices"
	"strings"
	"time"

	"holdfast/internal/tools/drill/history"
)

// MaxSettings is the most settings that a session can be given.
const MaxSettings = 256

// Config describes the traffic of one process.
type Config struct {
	DSNs    []string // sessions are spread over them, and try the next one after a drop
	Uneven  bool     // the last address gets three times the sessions of the first
	Drivers []string // sessions take them in turn
	HalfTLS bool     // half of the sessions require TLS, and the others refuse it

	Sessions int
	Rate     float64  // operations a second; zero sends each as soon as the last is answered
	Writes   float64  // the share of operations that write
	Explicit float64  // the share of writes that are explicit transactions
	Slow     float64  // the share of reads that add up a hundred thousand trucks
	Tides    bool     // floods of single writes alternate with ebbs; see tides.go
	App      bool     // an application with many statements, schemas and roles; see app.go
	ORM      bool     // web requests as six frameworks send them; see orm.go
	Without  []string // frameworks and habits that the orm mix leaves out
	// Varied sends autocommit inserts and peeks in many forms, some beyond the built-in engine.
	Varied bool
	// Hazards each add a few sessions; see hazards.go.
	Hazards  []history.Hazard
	Think    time.Duration // pause between the statements of a transaction
	Warmup   time.Duration
	Patience time.Duration // a client hangs up after waiting this long for one statement

	Settings     int  // that each session sets, all different from any other session's
	CustomOnly   bool // leave application_name out of them
	ReadSettings bool // statements read the settings back

	// Truck k is picked with a probability proportional to (Plateau+k)^-Skew.
	Skew, Plateau float64
	// Shards processes can share one database. Each owns the trucks whose id is
	// Shard modulo Shards, and so can check its own record without the others'.
	Shard, Shards int
	Seed          uint64
}

// Defaults returns modest traffic in the mixed workload, with no address.
func Defaults() Config {
	return Config{
		Drivers: DriverNames(), Sessions: 200, Rate: 2000, Writes: 0.15, Explicit: 0.5,
		Patience: 30 * time.Second, Settings: 16, ReadSettings: true,
		Skew: 1.1, Plateau: 50, Shards: 1, Seed: 1,
	}
}

// SetMix sets the shares of writes and transactions to those of a named workload.
func (c *Config) SetMix(name string) error {
	c.Tides, c.App, c.ORM = name == "tides", name == "app", name == "orm"
	switch name {
	case "mixed", "app", "orm":
		c.Writes, c.Explicit = 0.15, 0.5
	case "writes":
		c.Writes, c.Explicit = 1, 0
	case "reads":
		c.Writes, c.Explicit = 0, 0
	case "busy":
		c.Writes, c.Explicit = 0.5, 0.5
	case "tides":
		c.Writes, c.Explicit = 1, 0.005
	default:
		return fmt.Errorf("unknown mix %q; choose mixed, writes, reads, busy, tides, app or orm", name)
	}
	return nil
}

// Validate reports the first value that is out of range. It does not ask for an
// address, which a local cluster supplies later.
func (c *Config) Validate() error {
	switch {
	case c.Sessions < 1:
		return errors.New("there must be at least one session")
	case !(c.Rate >= 0) || math.IsInf(c.Rate, 0):
		return errors.New("the rate must be zero or a positive number")
	case !(c.Writes >= 0 && c.Writes <= 1):
		return errors.New("the share of writes must be from 0 to 1")
	case !(c.Slow >= 0 && c.Slow <= 1):
		return errors.New("the share of slow reads must be from 0 to 1")
	case c.Settings < 0 || c.Settings > MaxSettings:
		return fmt.Errorf("a session takes 0 to %d settings", MaxSettings)
	case !(c.Skew > 1 && c.Plateau >= 1):
		return errors.New("the skew must be above 1, and the plateau at least 1")
	case c.Shard < 0 || c.Shard >= c.Shards:
		return fmt.Errorf("there is no shard %d of %d; shards count from 0", c.Shard, c.Shards)
	case c.Patience <= 0:
		return errors.New("the patience must be positive")
	case (c.App || c.ORM) && (c.Varied || c.Slow > 0 || len(c.Hazards) > 0):
		return errors.New("this mix has statements of its own, so it takes no varied writes, slow reads or hazards")
	case c.App && !c.checksState():
		return errors.New("the app mix's statements read a setting, so its sessions must have one and read it")
	case len(c.Drivers) == 0:
		return errors.New("no driver is named")
	}
	for _, name := range c.Drivers {
		if !slices.Contains(DriverNames(), name) {
			return fmt.Errorf("unknown driver %q; choose from %s", name, strings.Join(DriverNames(), ", "))
		}
	}
	return c.validateORM()
}

// checksState reports whether sessions have settings of their own, and read them back. The orm mix's have only their frameworks'.
func (c *Config) checksState() bool { return c.ReadSettings && c.Settings > 0 && !c.ORM }

// dsn is an address as one session uses it.
func (c *Config) dsn(session, address int) string {
	dsn := c.DSNs[address]
	if !c.HalfTLS {
		return dsn
	}
	mode := []string{"disable", "require"}[session/readerEvery%2] // so that each half has its share of readers
	u, err := url.Parse(dsn)
	if err != nil || u.Scheme == "" {
		return dsn + " sslmode=" + mode
	}
	query := u.Query()
	query.Set("sslmode", mode)
	u.RawQuery = strings.ReplaceAll(query.Encode(), "+", "%20")
	return u.String()
}

// home is the address that a session connects to first.
func (c *Config) home(session int) int {
	place := (float64(session) + 0.5) / float64(c.Sessions)
	if c.Uneven {
		// The inverse of the distribution whose density rises from 1 to 3.
		place = (math.Sqrt(1+8*place) - 1) / 2
	}
	return int(place * float64(len(c.DSNs)))
}
