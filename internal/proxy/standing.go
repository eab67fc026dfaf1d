package proxy

import (
	"bytes"
	"encoding/gob"
	"slices"

	"holdfast/internal/checkpoint"
	"holdfast/internal/config"
)

// standing is what operators have told a worker. The one that replaces it after its death goes by the same,
// whatever the file holds by then. Both are of one release.
type standing struct {
	Config []byte
	Paused []string
	// AgentsKnow is the name by which the agents know the worker.
	AgentsKnow string
}

// readStanding falls back on the file for a worker that replaces none.
func readStanding(previous []byte, path string) (s standing, f *config.File, err error) {
	if previous == nil {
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
	saved    standing
}

func (p *Proxy) saveStanding() {
	n := &p.standing
	settings, paused := p.current.Load(), p.relay.Pauses()
	if settings == n.settings && slices.Equal(paused, n.saved.Paused) {
		return
	}
	text, err := settings.file.Marshal()
	if n.settings, n.saved.Config, n.saved.Paused = settings, text, paused; err != nil {
		p.log.Error("cannot keep the configuration for the next worker", "error", err)
		return
	}
	n.note.Set(encodeGob(n.saved))
}
