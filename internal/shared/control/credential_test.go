package control

import (
	"encoding/base64"
	"strings"
	"testing"
)

// The input is given a right checksum too, or it would never get past that.
func FuzzParseCredential(f *testing.F) {
	id, err := NewIdentity(strings.Repeat("secret", 6))
	if err != nil {
		f.Fatal(err)
	}
	f.Add(append(id.Proxies().seed[:32:32], id.Proxies().cluster.Raw...))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = ParseCredential(credentialPrefix + string(data))
		text := credentialPrefix + base64.RawURLEncoding.EncodeToString(append(data[:len(data):len(data)], checksum(data)...))
		if c, err := ParseCredential(text); err == nil && c.Text() != text {
			t.Fatalf("%s was read as %s", text, c.Text())
		}
	})
}
