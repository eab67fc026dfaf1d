package control

// Node returns the node of that name, if there is one.
func (v *View) Node(name string) (Node, bool) {
	for _, n := range v.Nodes {
		if n.Name == name {
			return n, true
		}
	}
	return Node{}, false
}

// Successor returns the standby that will most likely be the next primary, or nothing.
func (v *View) Successor() string {
	for _, n := range v.Nodes {
		if n.Successor {
			return n.Name
		}
	}
	return ""
}
