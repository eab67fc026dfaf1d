package reuse

import (
	"strconv"
	"testing"

	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// request returns a session's first transaction, which has no pin and no settings.
func request(t *testing.T) *Request {
	a, err := effects.NewAnalyzer(effects.BuildCatalog(nil, nil, nil))
	if err != nil {
		t.Fatal(err)
	}
	return &Request{
		Txn:  outline.Txn{Analyzer: a, Settings: new(session.Settings), Delta: new(session.Delta)},
		User: new(User), Needs: new(Needs), Class: new(Class), DB: new(Database),
	}
}

func TestWhatOneSessionLeavesDecidesWhoMayFollow(t *testing.T) {
	for name, c := range map[string]struct {
		leave      func(b *Backend, by *Request)
		needs      flow.Needs
		own, other Fitness
	}{
		"nothing":           {func(*Backend, *Request) {}, flow.Needs{}, Use, Use},
		"soil":              {func(b *Backend, by *Request) { b.Soil(by.User) }, flow.Needs{}, Use, Reset},
		"soil, scrubbed":    {func(b *Backend, by *Request) { b.Soil(by.User); b.Scrub(by.Analyzer) }, flow.Needs{}, Use, Use},
		"unjudged":          {func(b *Backend, _ *Request) { b.LeftUnjudged() }, flow.Needs{}, Reset, Reset},
		"private, scrubbed": {func(b *Backend, by *Request) { b.MakePrivate(); b.Scrub(by.Analyzer) }, flow.Needs{}, Use, Replace},
		"a name":            {func(b *Backend, _ *Request) { b.Define("app.a") }, flow.Needs{Unset: []string{"app.a"}}, Replace, Replace},
		"another name":      {func(b *Backend, _ *Request) { b.Define("app.b") }, flow.Needs{Unset: []string{"app.a"}}, Use, Use},
		"computed names":    {func(b *Backend, _ *Request) { b.DefineComputed([]string{"app."}) }, flow.Needs{Unset: []string{"app.a"}}, Replace, Replace},
		"a temporary table": {func(b *Backend, _ *Request) { b.Finish(effects.Acquires, 0) }, flow.Needs{NoTemp: true}, Replace, Replace},
	} {
		var b Backend
		own, other := request(t), request(t)
		own.Require(c.needs)
		other.Require(c.needs)
		c.leave(&b, own)
		if forOwn, forOther := b.Fit(own, Offer{Last: true}), b.Fit(other, Offer{}); forOwn != c.own || forOther != c.other {
			t.Errorf("%s: its user gets %v and another %v, want %v and %v", name, forOwn, forOther, c.own, c.other)
		}
	}
}

func TestABackendThatKnowsTooManyNamesIsTainted(t *testing.T) {
	var b Backend
	for i := range maxDefined {
		b.Define("app.n" + strconv.Itoa(i))
	}
	if !b.Shared() {
		t.Fatal("it is given up at the limit")
	}
	if b.Define("app.more"); !b.Tainted() {
		t.Error("it is kept beyond the limit")
	}
}

func TestASessionThatBeginsWithItsTemporaryTablesLeavesTheirBackendFree(t *testing.T) {
	r := request(t)
	create := r.Analyzer.Analyze([]byte("create temporary table t (n int)"), effects.Lexing{})
	for first, want := range map[*effects.Query]bool{create: false, r.Analyzer.Analyze([]byte("select 1"), effects.Lexing{}): true} {
		var b Backend
		r.First, r.User = first, new(User)
		b.noteTemporary(r, &create.Statements[0], false)
		r.User.hasTempSchema = true
		if r.First = nil; r.LikesTempSchema() != want {
			t.Errorf("after a transaction that began with %s, its other work likes that backend: %t", first.Shape, !want)
		}
	}
}
