package login

import "testing"

// A user can store any text as a password.
func FuzzVerifier(f *testing.F) {
	f.Add((&verifier{iterations: scramIterations, salt: []byte("salt")}).text())
	f.Add("md5d41d8cd98f00b204e9800998ecf8427e")
	f.Fuzz(func(t *testing.T, text string) {
		v, ok := parseVerifier(text)
		if !ok {
			return
		}
		if again, ok := parseVerifier(v.text()); !ok || again.text() != v.text() || v.accepts(key{}) {
			t.Fatalf("read %+v, and then %+v", v, again)
		}
	})
}
