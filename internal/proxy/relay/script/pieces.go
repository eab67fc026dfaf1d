package script

import (
	"bytes"
	"unicode/utf8"

	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/sqltext"
)

// PieceText returns the text of the statements from start to end. lexing is that under which the Query came.
func (c *Script) PieceText(start, end int, lexing effects.Lexing) []byte {
	if end-start == len(c.query.Statements) {
		return c.Text()
	}
	if c.spans == nil {
		c.spans = sqltext.Split(c.Text(), lexing, nil)
	}
	from := 0
	if start > 0 {
		from = c.spans[start].Start
	}
	return c.Text()[from:c.spans[end-1].End]
}

// charactersBefore takes the offset of a statement. It counts on from the last, since there may be very many.
func (c *Script) charactersBefore(offset int) int {
	if offset < c.counted {
		c.counted, c.characters = 0, 0
	}
	c.counted, c.characters = offset, c.characters+utf8.RuneCount(c.Text()[c.counted:offset])
	return c.characters
}

// ReadsDifferently reports whether the next piece means something else under the settings that
// earlier pieces have left. The server would have read all of the Query before it ran any.
func (c *Script) ReadsDifferently(end int, then, now effects.Lexing) bool {
	text := c.PieceText(c.next, end, then)
	return then.Encoding != now.Encoding && !effects.IsASCII(text) ||
		then.BackslashEscapes != now.BackslashEscapes && bytes.IndexByte(text, '\\') >= 0
}
