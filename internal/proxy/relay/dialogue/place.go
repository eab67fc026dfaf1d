// Package dialogue follows the conversation with a client: how far its input has been read (Place), whether it awaits the end of a
// request (Request), and what of that it has had no answer to (Unanswered, Unheard).
package dialogue

import (
	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/proxy/relay/script"
)

// Place is a place in the conversation. A replay goes back to a copy.
type Place struct {
	block.Client
	Script script.Script

	pos  int
	skip bool // after an error, messages are dropped until Sync
}

// Start is the place ahead of any input.
func Start() Place { return Place{Client: block.None()} }

// Restored is a place as a checkpoint has it.
func Restored(pos int, skip bool, client block.Client, running script.Script) Place {
	return Place{Client: client, Script: running, pos: pos, skip: skip}
}

// Pos is where the next message begins in the input.
func (p *Place) Pos() int { return p.pos }

// Skips reports whether messages are dropped until the next Sync.
func (p *Place) Skips() bool { return p.skip }

// Consume takes n bytes of messages off the input.
func (p *Place) Consume(n int) { p.pos += n }

// ConsumeSync takes the Sync that ends a request.
func (p *Place) ConsumeSync(n int) { p.pos, p.skip = p.pos+n, false }

// Reposition follows a change to the input that lies before it.
func (p *Place) Reposition(pos int) { p.pos = pos }

// StartScript takes a Query or a FunctionCall off the input.
func (p *Place) StartScript(c script.Script) { p.Script, p.pos = c, p.pos+len(c.Message()) }

// CloseScript follows its end.
func (p *Place) CloseScript() { p.Script = script.Script{} }

// SkipRequest drops the rest of the client's Query, or everything up to its Sync.
func (p *Place) SkipRequest(simple bool) {
	if simple {
		p.Script.Stop()
	} else {
		p.skip, p.Script = true, script.Script{}
	}
}

// RequestFailed reports whether the client's present request has had an error.
func (p *Place) RequestFailed() bool { return p.skip || p.Script.Stopped() }
