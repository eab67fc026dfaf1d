package pgservices

import (
	"fmt"
	"testing"
)

// Any user can write a message with the markers' prefix into the log.
func FuzzParseMarker(f *testing.F) {
	f.Add("0123abcd 731")
	f.Add("")
	f.Fuzz(func(t *testing.T, payload string) {
		_, _, _ = parseMarker(payload)
		token, xid, err := parseMarker(fmt.Sprintf(`transactional, prefix "holdfast"; payload (%d bytes): % X`, len(payload), payload))
		if err != nil || token != "" && token+" "+xid != payload {
			t.Fatalf("%q was read as %q and %q: %v", payload, token, xid, err)
		}
	})
}
