package wire

// Severities of an Error.
const (
	SeverityWarning = "WARNING"
	SeverityError   = "ERROR"
	SeverityFatal   = "FATAL"
)

// Error is an ErrorResponse, or a NoticeResponse if its severity is WARNING.
type Error struct {
	Severity, Code, Message, Detail, Hint, Routine string

	// These are for the proxy's log and counters, and are not sent.
	Cause    string `json:",omitempty"`
	Repeated bool   `json:",omitempty"` // its client has had it before
}

func (e *Error) Error() string { return e.Severity + " " + e.Code + ": " + e.Message }

// Append appends e as a message.
func (e *Error) Append(dst []byte) []byte {
	start, kind := len(dst), byte(ErrorResponse)
	if e.Severity == SeverityWarning {
		kind = NoticeResponse
	}
	dst = Begin(dst, kind)
	for i, value := range [...]string{e.Severity, e.Severity, e.Code, e.Message, e.Detail, e.Hint, e.Routine} {
		if value != "" {
			dst = AppendString(append(dst, "SVCMDHR"[i]), value)
		}
	}
	return End(append(dst, 0), start)
}

// Field returns one field of a whole ErrorResponse or NoticeResponse, or nil.
func Field(msg []byte, code byte) []byte {
	r := Body(msg)
	for c := r.Byte(); c != 0; c = r.Byte() {
		if value := r.String(); c == code {
			return value
		}
	}
	return nil
}

// ParseError decodes a whole ErrorResponse or NoticeResponse.
func ParseError(msg []byte) *Error {
	field := func(code byte) string { return string(Field(msg, code)) }
	return &Error{Severity: field('V'), Code: field('C'), Message: field('M'), Detail: field('D'), Hint: field('H')}
}

// ReplaceField returns a copy of a whole ErrorResponse or NoticeResponse in
// which the field, if it is there, has another value.
func ReplaceField(msg []byte, code byte, value string) []byte {
	out, r := Begin(nil, msg[0]), Body(msg)
	for c := r.Byte(); c != 0; c = r.Byte() {
		old := r.String()
		if c == code {
			old = []byte(value)
		}
		out = AppendString(append(out, c), old)
	}
	return End(append(out, 0), 0)
}
