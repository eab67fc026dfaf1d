package prepared

import (
	"bytes"
	"slices"

	"holdfast/internal/proxy/session"
)

// MirrorNamedIn gives the backend those of the session's statements that the texts may deallocate, or prepare again.
func (s *Set) MirrorNamedIn(to Link, own *session.Statements, texts [][]byte) {
	for _, text := range texts {
		if text = bytes.ToLower(text); !bytes.Contains(text, []byte("deallocate")) && !bytes.Contains(text, []byte("prepare")) {
			continue
		}
		words := bytes.FieldsFunc(text, func(r rune) bool { return r <= ' ' || r == ';' || r == '(' || r == '"' || r == '\'' || r == '$' })
		for name := range own.Named() {
			if slices.ContainsFunc(words, func(word []byte) bool { return bytes.EqualFold(word, []byte(name)) }) {
				s.Mirror(to, name, own.Get([]byte(name)))
			}
		}
	}
}
