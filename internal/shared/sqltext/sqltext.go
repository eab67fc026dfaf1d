// Package sqltext cuts SQL into tokens and statements where PostgreSQL does. It knows no grammar beyond that, and no catalog.
package sqltext

// Lexing is the session state that decides how text is cut into tokens.
type Lexing struct {
	BackslashEscapes bool   // standard_conforming_strings is off
	Encoding         string // client_encoding, as the server reports it
	Verbatim         bool   // the server takes text as it comes, with no conversion
	Variant          uint8  // changes no token: it tells whoever reads them what else the text's meaning depends on
}

// Span is the place of one statement in a text, without its semicolon.
type Span struct{ Start, End int }
