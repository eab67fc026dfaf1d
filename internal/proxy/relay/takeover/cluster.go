package takeover

import "cmp"

// Cluster is the one that a relay's sessions belong to. Its name is that of a control.View, which
// differs after a founding and after a region's takeover. The first view or inherited session that has one gives it.
type Cluster struct{ name string }

// Name is empty until it is known, and under Patroni.
func (c *Cluster) Name() string { return c.name }

// Meet learns the name if it was unknown, and reports whether a view or a session that gives it may be of this cluster.
func (c *Cluster) Meet(name string) bool {
	c.name = cmp.Or(c.name, name)
	return name == "" || name == c.name
}
