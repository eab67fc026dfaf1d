package blockread

import (
	"slices"

	"holdfast/internal/shared/sqltext"
	"holdfast/internal/shared/wire"
)

// Request is the messages at the start of a client's input, as far as they are those of a read that runs one statement to its end.
type Request struct {
	Whole  []byte
	Single bool // they have all come, and are that

	Text  []byte // of a Query or a Parse of the unnamed statement, which is then the one that is bound; or nil
	Types []byte // the rest of that Parse
	Bind  []byte // nil for a Query
	Name  []byte // of a statement that it binds without a Parse
}

var (
	describeUnnamed = wire.AppendText(nil, wire.Describe, "P")
	executeUnnamed  = wire.End(append(wire.Begin(nil, wire.Execute), 0, 0, 0, 0, 0), 0)
	syncMessage     = wire.Begin(nil, wire.Sync)
)

// Parse finds that.
func Parse(input []byte) (req Request) {
	const largest = 16 << 10
	rest := input[:min(len(input), largest)]
	take := func(kind byte) []byte {
		msg := wire.First(rest)
		if msg == nil || msg[0] != kind {
			return nil
		}
		rest, req.Whole = rest[len(msg):], input[:len(req.Whole)+len(msg)]
		return msg
	}
	if msg := take(wire.Query); msg != nil {
		body := wire.Body(msg)
		req.Text, req.Single = body.String(), true
		return req
	}
	parse := take(wire.Parse)
	if req.Bind = take(wire.Bind); req.Bind == nil {
		return req
	}
	bind := wire.Body(req.Bind)
	portal, name := bind.String(), bind.String()
	if parse == nil {
		req.Name = name
	} else if body := wire.Body(parse); len(body.String())+len(name) == 0 {
		req.Text = body.String()
		req.Types = body.Rest
	}
	describe := take(wire.Describe)
	req.Single = len(portal) == 0 && (describe == nil || slices.Equal(describe, describeUnnamed)) &&
		slices.Equal(take(wire.Execute), executeUnnamed) && slices.Equal(take(wire.Sync), syncMessage) && !sqltext.MentionsNow(bind.Rest)
	return req
}
