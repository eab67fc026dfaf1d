package control

import (
	"strings"
	"testing"
)

func TestASignatureCoversTheCommitsNameButThatOfTheLastReleaseCounts(t *testing.T) {
	key, token := AuthorKey{1}, Author{Proxy: 1, PID: 2}.Append([]byte(strings.Repeat("B", SecretDigits)))
	if key.sign(token, nil); !key.Signed(string(token)) {
		t.Errorf("%s, as ea48181 signs it, does not count", token)
	}
	if key.Sign(token); !key.Signed(string(token)) || key.Signed("C"+string(token[1:])) {
		t.Errorf("%s does not count, or does so under another name", token)
	}
}
