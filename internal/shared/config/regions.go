package config

import (
	"fmt"
	"slices"
)

// mostRegions leaves one region that can take over, so that two never do at once.
const mostRegions = 2

// Regions splits the nodes by region, in the order of the file. Without regions they are all in one part.
func (f *File) Regions() (regions [][]Node) {
	for _, n := range f.Nodes {
		i := slices.IndexFunc(regions, func(nodes []Node) bool { return nodes[0].Region == n.Region })
		if i < 0 {
			i, regions = len(regions), append(regions, nil)
		}
		regions[i] = append(regions[i], n)
	}
	return regions
}

func (c *checker) regions(f *File) {
	embeds := func(n Node) bool { return n.EtcdPeer != "" }
	regions := f.Regions()
	for i, n := range f.Nodes {
		key := fmt.Sprintf("node[%d].region", i+1)
		c.zone(key, n.Region)
		c.require(n.Region != "" || len(regions) == 1, key, "is missing; give a region to every node or to none")
		c.require(n.Region == "" || !f.UnderPatroni(), key, "has no effect under Patroni")
		if j := slices.IndexFunc(regions, func(nodes []Node) bool { return nodes[0].Name == n.Name }); j >= 0 && n.Region != "" {
			c.require(j < mostRegions, key, "%q is a third region, and a cluster can have two", n.Region)
			c.require(slices.ContainsFunc(regions[j], embeds) == slices.ContainsFunc(f.Nodes, embeds), key,
				"each region has an etcd of its own, so give nodes of %q etcd addresses too", n.Region)
		}
	}
}
