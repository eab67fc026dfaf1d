package effects

import (
	"regexp"
	"slices"
)

// SettingsReadIn returns the custom settings that a text reads by name.
func SettingsReadIn(text string) (names []string) {
	for name := range (&code{SQL: text}).storedReads {
		names = append(names, name)
	}
	return names
}

// ListsLibraries reports whether a backend can tell which it has loaded.
func (a *Analyzer) ListsLibraries() bool { return a.catalog.Server >= 18 }

// serversOwn matches the libraries that the server loads unasked: for its own functions, and to convert encodings.
var serversOwn = regexp.MustCompile(`^(?:plpgsql|llvmjit|dict_snowball|libpqwalreceiver|pgoutput|\w+_and_\w+|euc2004_sjis2004)$`)

// Installs reports whether a prefix of settings, or a file, is that of one of the database's modules, which a backend loads when it must.
func (a *Analyzer) Installs(prefix string) bool {
	if prefix = libraryName(prefix); serversOwn.MatchString(prefix) {
		return true
	}
	return a.catalog.Settings != nil && slices.ContainsFunc(a.catalog.Settings.Libraries, func(l library) bool {
		return l.Name == prefix || slices.Contains(librarySettings[l.Name], prefix)
	})
}
