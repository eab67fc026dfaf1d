package effects

import (
	"slices"
	"strings"

	"holdfast/internal/shared/effects/imports"
)

// serverSettings is what a server's backends can have of custom settings that no session has made.
type serverSettings struct {
	Libraries []library `json:",omitempty"`
	Empty     []string  `json:",omitempty"` // those to which the configuration files give an empty value
}

// library is one of the database's modules, with a function by which it can be loaded.
type library struct {
	Name     string
	Function uint32
	Bare     bool `json:",omitempty"` // it is unknown, and has no means to define a setting
}

// withSettings lists those of the well-known libraries that define settings, in some version.
var withSettings = setOf(`auto_explain hll isn pg_bigm pg_prewarm pg_stat_statements pg_trgm pgcrypto plperl plpgsql pltcl
	postgis postgis_raster postgis_sfcgal postgres_fdw rum vector`)

// mayDefine tells whether a library may define settings, and whether their prefix could be any.
func mayDefine(name string) (some, unknown bool) {
	_, known := libraryFlags[name]
	return !known || withSettings[name], !known
}

// ModulesOf returns a function of each library that may define the setting. Its name must not be a bound value.
func (a *Analyzer) ModulesOf(setting Setting) (functions []uint32) {
	if a.catalog.Settings == nil {
		return nil
	}
	owns := func(prefix string) bool {
		return strings.HasPrefix(setting.Name, prefix+".") || setting.Covers(prefix+".")
	}
	for _, l := range a.catalog.Settings.Libraries {
		if some, unknown := mayDefine(l.Name); unknown || some && (owns(l.Name) || slices.ContainsFunc(librarySettings[l.Name], owns)) {
			functions = append(functions, l.Function)
		}
	}
	return functions
}

// OfModule tells whether a module owns the dotted setting, which then has a default once that is loaded.
func (a *Analyzer) OfModule(setting string) bool {
	prefix, _, _ := strings.Cut(setting, ".")
	if !a.catalog.modulePrefixes[prefix] || a.catalog.Settings.isBare(prefix) {
		return false
	}
	some, _ := mayDefine(prefix)
	return some
}

// isBare tells whether there are libraries of that name, and none can define a setting.
func (s *serverSettings) isBare(name string) bool {
	return s != nil && slices.ContainsFunc(s.Libraries, func(l library) bool { return l.Name == name }) &&
		!slices.ContainsFunc(s.Libraries, func(l library) bool { return l.Name == name && !l.Bare })
}

// MayHide tells whether a custom setting that is empty on a backend must have been made by one of its sessions.
func (a *Analyzer) MayHide(setting string) bool {
	return a.catalog.Settings != nil && !slices.Contains(a.catalog.Settings.Empty, setting)
}

const (
	// librariesQuery prefers a function that every role may call, and so may have the library loaded by.
	librariesQuery = `select distinct on (probin) probin, oid from pg_proc where prolang = 13 and (oid >= 16384 or proname = 'plpgsql_call_handler')
		and not pg_is_other_temp_schema(pronamespace) order by probin, has_function_privilege('public', oid, 'execute') desc, oid`
	emptySettingsQuery = `select string_agg(distinct lower(name), ' ') from pg_file_settings where name like '%.%' and setting = ''`
)

func (l *loader) settings() *serverSettings {
	if l.Settings == nil {
		l.Settings = &serverSettings{}
	}
	return l.Settings
}

func (l *loader) library(r row) {
	s := l.settings()
	s.Libraries = append(s.Libraries, library{Name: libraryName(r.text(0)), Function: r.oid(1)})
	if at := len(s.Libraries) - 1; !slices.Contains(l.ModulePrefixes, s.Libraries[at].Name) {
		l.withReach(r.text(0), func(reach imports.Reach) { s.Libraries[at].Bare = !reach.Defines })
	}
}

func (l *loader) emptySettings(r row) { l.settings().Empty = strings.Fields(r.text(0)) }
