package control

import (
	"strings"
	"testing"
)

func TestASignatureCoversTheCommitsNameAndDateButThatOfTheLastReleaseCounts(t *testing.T) {
	const from = 5*positionReach - 8
	key, token := AuthorKey{1}, Author{Proxy: 1, PID: 2}.Append([]byte(strings.Repeat("B", SecretDigits)))
	key.sign(token, nil)
	if date, signed := key.Signed(string(token), from); !signed || date != (Date{}) {
		t.Errorf("%s, as ea48181 signs it, does not count, or has the date %v", token, date)
	}
	key.Sign(token, Position{Epoch: 40, LSN: from + 3})
	for end, want := range map[LSN]bool{from - 8: false, from + 80: true, from + positionReach - 8: true, from + positionReach + 80: false} {
		if date, signed := key.Signed(string(token), end); signed != want || signed && (date.From != from || !date.InEpoch(40) || date.InEpoch(41)) {
			t.Errorf("in a record that ends at %v, %s has the date %v, and counts: %t", end, token, date, signed)
		}
	}
	for i := range signatureStart {
		changed := []byte(string(token))
		changed[i] = tokenAlphabet[(strings.IndexByte(tokenAlphabet, changed[i])+1)%len(tokenAlphabet)]
		if _, signed := key.Signed(string(changed), from+1<<30); signed {
			t.Errorf("%s counts as %s too", token, changed)
		}
	}
}
