package replay

import (
	"iter"

	"holdfast/internal/shared/control"
)

// ServerConfig follows the settings of one primary after another.
type ServerConfig struct {
	values    control.ServerSettings
	changes   uint64
	changedAt map[string]uint64 // the count of changes when each setting last had one
}

// Take is given the present primary's, or nil if they are not known.
func (c *ServerConfig) Take(now control.ServerSettings) {
	if now == nil {
		return
	}
	was := c.values
	if c.values = now; was == nil {
		c.changedAt = map[string]uint64{}
		return
	}
	for _, settings := range [...]control.ServerSettings{was, now} {
		for name := range settings {
			if was[name] != now[name] {
				c.changes++
				c.changedAt[name] = c.changes
			}
		}
	}
}

// Values returns the latest. The caller must not change them.
func (c *ServerConfig) Values() control.ServerSettings { return c.values }

// Changes counts those of any setting so far.
func (c *ServerConfig) Changes() uint64 { return c.changes }

// ChangedSince yields the settings that have changed since there had been that many.
func (c *ServerConfig) ChangedSince(changes uint64) iter.Seq[string] {
	return func(yield func(string) bool) {
		for name, changed := range c.changedAt {
			if changed > changes && !yield(name) {
				return
			}
		}
	}
}
