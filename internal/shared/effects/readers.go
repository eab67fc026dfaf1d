package effects

import "slices"

// SettingsReadIn returns the custom settings that a text reads by name.
func SettingsReadIn(text string) (names []string) {
	for name := range (&code{SQL: text}).storedReads {
		names = append(names, name)
	}
	return names
}

// Installs reports whether a prefix of settings is that of one of the database's modules, which a backend loads when it must.
func (a *Analyzer) Installs(prefix string) bool {
	return a.catalog.Settings != nil && slices.ContainsFunc(a.catalog.Settings.Libraries, func(l library) bool {
		return l.Name == prefix || slices.Contains(librarySettings[l.Name], prefix)
	})
}
