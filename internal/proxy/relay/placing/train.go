package placing

// A client may send many short reads at once, each with its Sync. Those that have come by the time that the
// first is routed go to a replica as one attempt, a *train*, with one proof and one check. The client has none
// of their replies until all are in. So a train that meets an error, a slow read or a large result is thrown
// away, and its requests run singly. Only on a replica is that sure to undo all, whatever the schema has become.

// Train is an attempt's requests beyond its first.
type Train struct {
	joinable int // as the survey found
	joined   int
}

// Planned reports whether the survey has found any.
func (t *Train) Planned() bool { return t.joinable > 0 }

// Full reports whether all of those have joined.
func (t *Train) Full() bool { return t.joined == t.joinable }

// Join says that the attempt goes on with the next.
func (t *Train) Join() { t.joined++ }

// Joined counts those that it has.
func (t *Train) Joined() int { return t.joined }

// Singly counts the requests to come that may not form a train.
type Singly struct{ left int }

// Split says that a train is being thrown away.
func (s *Singly) Split(t *Train) { s.left = t.joined + 1 }

// Ran follows each request.
func (s *Singly) Ran() { s.left = max(0, s.left-1) }

// Over reports whether the next may form one again.
func (s *Singly) Over() bool { return s.left == 0 }
