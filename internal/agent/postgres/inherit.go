package postgres

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"time"

	"holdfast/internal/cluster"
)

const (
	// sharedFile has the primary's overrides as this node last had them, so that it can tell a change there from one of its own.
	sharedFile = "shared.conf"
	// editionLine heads that file, unless an older agent wrote it.
	editionLine = "# epoch %d, serial %d\n"
)

// An edition is cluster.Overrides with the file's own bytes, which need not be UTF-8.
type edition struct {
	epoch, serial uint64
	text          []byte
}

// readShared fails on a node that has never heard from a primary.
func (s *Server) readShared() (e edition, err error) {
	e.text, err = os.ReadFile(s.serverPath(sharedFile))
	if _, err := fmt.Sscanf(string(e.text), editionLine, &e.epoch, &e.serial); err == nil {
		_, e.text, _ = bytes.Cut(e.text, []byte("\n"))
	}
	return e, err
}

func (s *Server) noteShared(e edition) error {
	text := append(fmt.Appendf(nil, editionLine, e.epoch, e.serial), e.text...)
	if old, err := os.ReadFile(s.serverPath(sharedFile)); err == nil && bytes.Equal(old, text) {
		return nil
	}
	return s.tools.write(s.serverPath(sharedFile), text)
}

func (s *Server) primaryEpoch() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.epoch
}

// stampOverrides gives a primary's overrides as they are now. The clock keeps a serial
// number from being used twice, if the agent dies between publishing and storing it.
func (s *Server) stampOverrides() edition {
	last, _ := s.readShared() // the first has none before it
	now := edition{s.primaryEpoch(), last.serial, s.readOverrides().shared().text()}
	if now.epoch == 0 {
		return last // the server has just stopped
	}
	if now.epoch != last.epoch || !bytes.Equal(now.text, last.text) {
		now.serial = max(last.serial+1, uint64(time.Now().UnixMicro()))
	}
	return now
}

// changesSince gives an empty value to what is to be reset, as is a size with which this server could not start.
func (e edition) changesSince(before edition, p *profile) overrides {
	now, changes := parseOverrides(e.text).shared(), overrides{}
	for _, name := range differences(parseOverrides(before.text), now) {
		if changes[name] = now[name]; now.number(name) < p.sizes[name] {
			changes[name] = ""
		}
	}
	return changes
}

func (s *Server) copyOverrides(e edition, p *profile) error {
	s.sharing.obeying.Lock()
	defer s.sharing.obeying.Unlock()
	s.mu.Lock()
	promoted, following := s.epoch != 0, s.following
	s.mu.Unlock()
	if promoted {
		return errors.New("the server is being promoted")
	}
	e.epoch = cmp.Or(e.epoch, following) // an older agent names none
	before, _ := s.readShared()          // a new node has none
	if err := s.alterSystem(e.changesSince(before, p)); err != nil {
		return err
	}
	return s.noteShared(e)
}

// Overrides implements engine.Heir.
func (s *Server) Overrides() cluster.Overrides {
	e, _ := s.readShared() // a new node has none
	return cluster.Overrides{Epoch: e.epoch, Serial: e.serial, Text: base64.StdEncoding.EncodeToString(e.text)}
}

// Inherit implements engine.Heir.
func (s *Server) Inherit(o cluster.Overrides) { s.sharing.inherited = o }

// catchUpOverrides makes the changes that reached another voter and not this one.
func (s *Server) catchUpOverrides(p *profile) error {
	newest := s.sharing.inherited
	if newest.Compare(s.Overrides()) <= 0 {
		return nil
	}
	text, err := base64.StdEncoding.DecodeString(newest.Text)
	if err != nil {
		return err
	}
	s.sharing.obeying.Lock()
	defer s.sharing.obeying.Unlock()
	before, _ := s.readShared() // a new node has none
	e := edition{newest.Epoch, newest.Serial, text}
	if err := s.storeOverrides(e.changesSince(before, p)); err != nil {
		return err
	}
	return s.noteShared(e)
}

// storeOverrides is alterSystem for a server that may not answer.
func (s *Server) storeOverrides(changes overrides) error {
	return s.editOverrides(func(o overrides) {
		for name, value := range changes {
			if o[name] = value; value == "" {
				delete(o, name)
			}
		}
	})
}

// takeOverSettings comes before a promotion, after which sessions must have the settings that they had.
// So it undoes what ALTER SYSTEM has done to them on this standby alone. A failure does not stop a failover.
func (s *Server) takeOverSettings() {
	s.sharing.mu.Lock()
	p := cmp.Or(s.sharing.profile, &profile{})
	s.sharing.mu.Unlock()
	if err := s.catchUpOverrides(p); err != nil {
		s.opts.Log.Error("cannot take over the old primary's last ALTER SYSTEM", "error", err)
	}
	e, err := s.readShared()
	if err != nil {
		return
	}
	shared := parseOverrides(e.text)
	for _, name := range differences(s.readOverrides(), shared) {
		if !p.bearsOnAnswers(name) {
			continue
		}
		err := s.storeOverrides(overrides{name: shared[name]})
		s.opts.Log.Warn("undoing ALTER SYSTEM that the old primary did not share", "setting", name, "error", err)
	}
}
