package effects

// NamesOf returns the names and schemas that the store has for the relations, functions and types with these OIDs.
// Until it is whole, that may be any.
func (s *Store) NamesOf(oids []uint32) (c Changes) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, oid := range oids {
		for _, k := range [...]kind{ofRelation, ofType, ofFunction} {
			if u := s.get(nodeOf(k, oid, 0)); u != nil {
				c = c.Add(ChangeIn(u.home, u.name))
			}
		}
	}
	return Changes{All: len(oids) > 0 && !s.whole}.Add(c)
}
