package control

// RegionStatus is the two regions within a Status.
type RegionStatus struct {
	Home   string     `json:"home"`
	Far    string     `json:"far"`
	Moving bool       `json:"moving,omitempty"` // the far region is to become the home
	Lag    *RegionLag `json:"lag,omitempty"`    // only the primary's agent knows it
}

// RegionLag is a cluster.Lag.
type RegionLag struct {
	Seconds float64 `json:"seconds"`
	Bytes   uint64  `json:"bytes"`
	AtLeast bool    `json:"at_least,omitempty"`
}

// IsFar reports whether a node stands outside the home region.
func (s *Status) IsFar(n NodeStatus) bool { return s.Regions != nil && n.Region == s.Regions.Far }

// MeantForReads is false of a standby that serves no reads by design.
func (s *Status) MeantForReads(n NodeStatus) bool { return !n.Placement().NoReads && !s.IsFar(n) }
