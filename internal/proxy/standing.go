package proxy

import (
	"bytes"
	"encoding/gob"
	"slices"

	"holdfast/internal/proxy/checkpoint"
	"holdfast/internal/shared/config"
	"holdfast/internal/shared/control"
)

// standing is what operators have told a worker. The one that replaces it after its death goes by the same,
// whatever the files hold by then. Both are of one release.
type standing struct {
	Config   []byte
	Contents config.Contents
	Paused   []string
	Patience int32
	// AgentsKnow is the name by which the agents know the worker.
	AgentsKnow string
	// Nodes lets it reach its predecessor's backends while no agent answers.
	Nodes []control.Node
}

// An impatient drain may follow a patient one, and is not undone by another.
const (
	noDrain        = 0
	patientDrain   = 1
	impatientDrain = 2 | patientDrain
)

// shutDown begins a drain, which the next worker would go on with.
func (p *Proxy) shutDown(patient bool) {
	kind := int32(impatientDrain)
	if patient {
		kind = patientDrain
	}
	p.order(func() { p.patience.Or(kind) })
	go p.drain(patient)
}

// order runs f on the loop, and returns once the next worker would know what stands then.
func (p *Proxy) order(f func()) {
	onLoop(p, func() struct{} {
		f()
		p.saveStanding()
		return struct{}{}
	})
}

// readStanding falls back on the file for a worker that replaces none.
func readStanding(previous []byte, path string) (s standing, f *config.File, err error) {
	if s.Contents = (config.Contents{}); previous == nil {
		f, err = config.Load(path)
	} else if err = gob.NewDecoder(bytes.NewReader(previous)).Decode(&s); err == nil {
		f, err = config.Unmarshal(s.Config)
	}
	return s, f, err
}

// standingNote keeps that up to date. It is for the loop.
type standingNote struct {
	note     *checkpoint.Note
	settings *settings
	nodes    []control.Node // of the latest view
	saved    standing
}

func (p *Proxy) saveStanding() {
	n := &p.standing
	settings, paused, patience := p.current.Load(), p.relay.Pauses(), p.patience.Load()
	if settings == n.settings && slices.Equal(paused, n.saved.Paused) && patience == n.saved.Patience && slices.Equal(n.nodes, n.saved.Nodes) {
		return
	}
	n.saved.Contents, n.saved.Patience, n.saved.Nodes = settings.contents, patience, n.nodes
	text, err := settings.file.Marshal()
	if n.settings, n.saved.Config, n.saved.Paused = settings, text, paused; err != nil {
		p.log.Error("cannot keep the configuration for the next worker", "error", err)
		return
	}
	n.note.Set(encodeGob(n.saved))
}
