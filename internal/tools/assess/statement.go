package assess

import (
	"regexp"

	"holdfast/internal/shared/effects"
)

var (
	// A setting's value may be written as a name, which a shape keeps.
	settingValue = regexp.MustCompile(`(?is)(\bset\s+(?:local\s+|session\s+)?(?:role|authorization|time\s+zone|[\w.$"]+\s*(?:=|\bto\b))).*`)
	defines      = regexp.MustCompile(`(?i)^\W*(?:alter|create)\b`)
	returnsRows  = regexp.MustCompile(`(?i)^\W*(?:select|values|table|call)\b|\breturning\b`)
	setsDefault  = regexp.MustCompile(`(?i)\bdefault_transaction_isolation\b|\bcharacteristics\b.*\bisolation\b`)
	usesSnapshot = regexp.MustCompile(`(?i)\brepeatable\s+read\b|\bserializable\b`)
)

// shape returns the text without its constants and comments.
func (st *statement) shape() string {
	if st == nil {
		return ""
	}
	shape := st.catalog.Analyze(st.text, st.lexing).Shape
	if st.IsSet || defines.MatchString(shape) {
		return settingValue.ReplaceAllString(shape, "$1 ?")
	}
	return shape
}

// returnsRows stands for what a proxy sees in the reply.
func (st *statement) returnsRows() bool { return returnsRows.Match(st.text) }

// defaultIsolation returns the level that it gives its session's later transactions, if it changes that.
// A proxy has it from the server.
func (st *statement) defaultIsolation() (level effects.Isolation, changes bool) {
	switch {
	case st.Flags&effects.ResetsAll != 0:
		return effects.DefaultIsolation, true
	case !st.IsSet || len(st.Sets) == 0 || st.Sets[0].Local || !setsDefault.Match(st.text):
		return 0, false
	case st.Sets[0].Reset:
		return effects.DefaultIsolation, true
	case usesSnapshot.Match(st.text):
		return effects.Snapshot, true
	}
	return effects.ReadCommitted, true
}

// onHeldCursor takes a statement outside a block, and reports whether it fetches from a cursor, moves it or closes it.
func onHeldCursor(st *effects.Statement, text []byte) bool {
	if st.Kind != effects.Plain || effects.ProvenRead(st) {
		return false
	}
	verb := st.CursorCommand(text, utf8).Verb
	return verb == effects.FetchCursor || verb == effects.MoveCursor || verb == effects.CloseCursor
}
