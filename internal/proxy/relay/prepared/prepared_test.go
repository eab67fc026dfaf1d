package prepared

import (
	"encoding/hex"
	"slices"
	"testing"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/reloads"
	"holdfast/internal/proxy/session"
)

type recorder struct {
	Link
	sent []string
}

func (r *recorder) Parse(name string, _ *session.Statement, _ exchange.Role) {
	r.sent = append(r.sent, "parse "+name)
}
func (r *recorder) Close(name string, _ exchange.Role)    { r.sent = append(r.sent, "close "+name) }
func (*recorder) Stamp() (uint64, *reloads.Period, int64) { return 0, nil, 0 }
func (*recorder) Limit() int                              { return 10 }

func (r *recorder) want(t *testing.T, sent ...string) {
	t.Helper()
	if !slices.Equal(r.sent, sent) {
		t.Errorf("it has sent %q, want %q", r.sent, sent)
	}
	r.sent = nil
}

func TestCodeFindsNoStrangersStatement(t *testing.T) {
	var b Set
	var to recorder
	var own session.Statements
	b.Mirror(&to, "s", &session.Statement{})
	to.want(t, "close s", "parse s")
	b.Expose(&to, &own, &Exposed{}, false, false)
	to.want(t, "close s")
	b.Expose(&to, &own, &Exposed{}, false, false)
	to.want(t)
	b.MayStillHave("s") // the server has skipped the Close
	b.Expose(&to, &own, &Exposed{}, false, false)
	to.want(t, "close s")
}

func TestASessionLosesOnlyWhatItsCodeHasDeallocated(t *testing.T) {
	var b Set
	var own session.Statements
	var exposed Exposed
	own.Put("kept", &session.Statement{})
	own.Put("gone", &session.Statement{})
	b.Expose(&recorder{}, &own, &exposed, true, true)
	list := hex.EncodeToString([]byte("kept")) + " " + hex.EncodeToString([]byte(Sentinel.Alias))
	b.GotList(&recorder{}, []byte(list), &exposed, &own, &session.Parameters{})
	if own.Get([]byte("kept")) == nil || own.Get([]byte("gone")) != nil || exposed.Any() {
		t.Errorf("it has %d statements, and they are exposed: %v", own.Len(), exposed.Any())
	}
}
