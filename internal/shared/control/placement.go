package control

import "holdfast/internal/shared/cluster"

// Duties is a node's region, zone and duties, as operators write and read them. What is nil has its default.
type Duties struct {
	Region   string `json:"region,omitempty"`
	Zone     string `json:"zone,omitempty"`
	Priority *int   `json:"priority,omitempty"`
	Voter    *bool  `json:"voter,omitempty"`
	Reads    *bool  `json:"reads,omitempty"`
}

// DefaultPriority leaves room for a node that is to be the last choice.
const DefaultPriority = 1

// DutiesOf leaves out the defaults.
func DutiesOf(p cluster.Placement) Duties {
	d := Duties{Region: p.Region, Zone: p.Zone}
	if p.Preference != 0 {
		d.Priority = new(p.Preference + DefaultPriority)
	}
	if p.NonVoter {
		d.Voter = new(false)
	}
	if p.NoReads {
		d.Reads = new(false)
	}
	return d
}

// Placement is the inverse of DutiesOf.
func (d Duties) Placement() cluster.Placement {
	p := cluster.Placement{Region: d.Region, Zone: d.Zone, NonVoter: d.Voter != nil && !*d.Voter, NoReads: d.Reads != nil && !*d.Reads}
	if d.Priority != nil {
		p.Preference = *d.Priority - DefaultPriority
	}
	return p
}
