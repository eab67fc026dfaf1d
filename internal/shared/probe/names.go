package probe

import "fmt"

// HiddenSetting lists, between commas, the custom settings that a statement must find unset although its backend knows them.
const HiddenSetting = "holdfast.hidden"

// Hide gives HiddenSetting those names of the list $1 that are empty, and that no module has defined.
var Hide = Qualified(`select @set_config('` + HiddenSetting + `', @concat(@string_agg(n, ',')), true) from @unnest(@string_to_array($1, ',')) n
 where @current_setting(n, true) = '' and 'NO_SHOW_ALL' = any(@pg_settings_get_flags(n))`)

// Unhidden gives an expression for a setting's name in lower case, or for NULL if HiddenSetting has it.
// The name is computed once and outside any subquery, so it may be an aggregate or a set.
func Unhidden(name string) string {
	return Qualified(`@jsonb_array_element_text(@jsonb_build_array(@lower((` + name + `) collate @"C"))` +
		` operator(@-) @string_to_array(@concat(@current_setting('` + HiddenSetting + `', true)), ','), 0)`)
}

// Load returns the statement that loads a C function's library, which any role that may call the function can have done.
// For any other role it does nothing. Where PL/pgSQL may be used, it gives no error at all.
func Load(function uint32, mayDo bool) string {
	call := Qualified(fmt.Sprintf("@fmgr_c_validator('%d')", function))
	if mayDo {
		return "do $$ begin perform " + call + "; exception when others then null; end $$"
	}
	return "select " + call + Qualified(fmt.Sprintf(" where @has_function_privilege('%d'::@oid, 'execute') and @has_language_privilege('c', 'usage')", function))
}
