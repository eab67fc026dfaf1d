package effects

import "holdfast/internal/shared/sqltext"

// The plan of r.id holds the type that the field had when it was made. That is the same for every session if the record
// is filled in one place, by a query that the body spells. The server plans both again under another search path.

// hasOnlySteadyRecords reports whether that holds for all the records of a body in PL/pgSQL. Any use that it does not know counts against that.
func hasOnlySteadyRecords(s sqltext.Scanner) bool {
	tokens := []sqltext.Token{{}, {}} // so that each has two before it, and two behind
	for t := s.Code(); t.Kind != sqltext.End; t = s.Code() {
		if t.Kind == sqltext.Bad || s.Is(t, "execute", "fetch") {
			return false
		}
		tokens = append(tokens, t)
	}
	tokens = append(tokens, sqltext.Token{}, sqltext.Token{})
	fills := map[string]int{}
	for i, t := range tokens {
		if !s.Is(t, "record") {
			continue
		}
		if !tokens[i-1].IsName() || !s.Is(tokens[i-2], "declare", ";") || !s.Is(tokens[i+1], ";") || !isSpeltOneWay(s, tokens[i-1]) {
			return false
		}
		fills[s.Name(tokens[i-1])] = 0
	}
	for i, t := range tokens {
		if !t.IsName() {
			continue
		}
		if !isSpeltOneWay(s, t) {
			return false
		}
		name := s.Name(t)
		if _, isRecord := fills[name]; !isRecord {
			continue
		}
		switch before, after := tokens[i-1], tokens[i+1]; {
		case s.Is(after, "record"):
		case s.Is(after, "."): // a field, unless the name is a label's too: then what follows is looked at by itself
		case s.Is(before, "return"), s.Is(before, "next") && s.Is(tokens[i-2], "return"):
		case s.Is(before, "into"), s.Is(before, "strict") && s.Is(tokens[i-2], "into"),
			s.Is(before, "for") && s.Is(after, "in") && s.Is(tokens[i+2], "select", "with", "(", "insert", "update", "delete"):
			if fills[name]++; fills[name] > 1 {
				return false
			}
		default:
			return false
		}
	}
	return true
}

// isSpeltOneWay is false for a name that the server may take for one that is written otherwise.
func isSpeltOneWay(s sqltext.Scanner, name sqltext.Token) bool {
	written := s.Bytes(name)
	return IsASCII(written) && len(written) < sqltext.MaxNameLength && (name.Kind == sqltext.Word || written[0] == '"')
}
