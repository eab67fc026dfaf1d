package effects

import (
	"cmp"
	"strings"
)

// everySetting is what follows RESET to name them all.
const everySetting = "all"

// spelledOtherwise gives the settings that SET names by keywords, by the first of those.
var spelledOtherwise = map[string]string{
	"time": "timezone", "schema": "search_path", "names": "client_encoding", "authorization": "session_authorization", "xml": "xmloption",
}

// SpeltChanges counts the words that follow SET, RESET or set_config in some texts. Unlike SettingsChangedIn
// it has PostgreSQL's own settings too, and so the columns of an UPDATE.
type SpeltChanges map[string]int

// Add takes a text of the client's, in which SET LOCAL does not count.
func (c SpeltChanges) Add(text string) {
	eachSpeltChange(text, false, func(name string) { c[name]++ })
}

// Has reports whether the texts may change a setting.
func (c SpeltChanges) Has(name string) bool { return c[name] > 0 || c[everySetting] > 0 }

// SpellsChange is Has for the database's own code.
func (a *Analyzer) SpellsChange(name string) bool {
	return a.catalog.changers.Has(name) || a.catalog.setters[name] > 0
}

func eachSpeltChange(text string, orLocal bool, yield func(name string)) {
	separates := func(r rune) bool {
		return r < 0x80 && r != '_' && r != '.' && r != '"' && (r < '0' || r > '9') && (r < 'a' || r > 'z')
	}
	follows := false
	for word := range strings.FieldsFuncSeq(LowerASCII(text), separates) {
		switch word = strings.TrimPrefix(strings.ReplaceAll(word, `"`, ""), "pg_catalog."); {
		case word == "set", word == "reset", word == "set_config":
			follows = true
		case !follows, word == "session", word == "e":
		case word == "local":
			follows = orLocal
		default:
			follows = false
			yield(cmp.Or(spelledOtherwise[word], word))
		}
	}
}
