package config

import "fmt"

// Quota is a part of the connection budget for the sessions of a user, of a database, or of both.
type Quota struct {
	User       string   `toml:"user,omitempty"`
	Database   string   `toml:"database,omitempty"`
	MinPercent int      `toml:"min_percent,omitempty"`
	MaxPercent *int     `toml:"max_percent,omitempty"`
	Weight     *float64 `toml:"weight,omitempty"`
}

// Values gives it with its defaults.
func (q Quota) Values() (minPercent, maxPercent int, weight float64) {
	if maxPercent, weight = 100, 1; q.MaxPercent != nil {
		maxPercent = *q.MaxPercent
	}
	if q.Weight != nil {
		weight = *q.Weight
	}
	return q.MinPercent, maxPercent, weight
}

func (q Quota) String() string {
	least, most, weight := q.Values()
	return fmt.Sprintf("{user %q database %q: %d%% to %d%%, weight %g}", q.User, q.Database, least, most, weight)
}

func (c *checker) quotas(quotas []Quota) {
	kept := 0
	for i, q := range quotas {
		key := fmt.Sprintf("proxy.quota[%d]", i+1)
		least, most, weight := q.Values()
		kept += least
		c.require(most >= 1 && most <= 100, key+".max_percent", "must be from 1 to 100")
		c.require(least >= 0 && least <= most, key+".min_percent", "must be from 0 to max_percent")
		c.require(kept < 100 || least == 0, key+".min_percent", "leaves nothing for others: the minimums add up to %d", kept)
		c.require(weight >= 0.01 && weight <= 100, key+".weight", "must be from 0.01 to 100")
		for j, earlier := range quotas[:i] {
			c.require(earlier.User != "" && earlier.User != q.User || earlier.Database != "" && earlier.Database != q.Database,
				key, "would never apply, since quota %d comes first and covers it", j+1)
		}
	}
}
