package entrance

import (
	"strings"
	"testing"
)

func TestRuleThatNamesAFileIsLeftOutWithAllItsLines(t *testing.T) {
	for rules, want := range map[string]string{
		`host all @admins \|all md5|local all all peer`: "||local all all peer|",
		`host all \|@admins \|all md5`:                  "|||",
		`host all all \|all md5|include more`:           `host all all \|all md5||`,
		"host all @admins \\\nall md5|local all a peer": "||local all a peer|",
	} {
		if got := strings.ReplaceAll(withoutFiles(strings.Split(rules, "|")), "\n", "|"); got != want {
			t.Errorf("%q became %q, want %q", rules, got, want)
		}
	}
}
