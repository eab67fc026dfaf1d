package postgres

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/cluster"
)

const (
	// sharedFile has the primary's overrides as this node last heard them, whatever becomes of its data.
	sharedFile = "shared.conf"
	// baseFile has those that postgresql.auto.conf has been given, so that a change of the primary's can be told
	// from one of this node's. It lies beside that file, so that a disk that comes back old has the one that fits.
	baseFile = "holdfast.shared"
	// editionLine heads both, unless an older agent wrote the file.
	editionLine = "# epoch %d, serial %d\n"
	// unsure stands in baseFile for a value that may or may not have been stored. It differs from whatever the primary has or lacks.
	unsure = "?"
)

// An edition is cluster.Overrides with the file's own bytes, which need not be UTF-8.
type edition struct {
	epoch, serial uint64
	text          []byte
}

func (e edition) compare(other edition) int {
	return cmp.Or(cmp.Compare(e.epoch, other.epoch), cmp.Compare(e.serial, other.serial))
}

func readEdition(path string) (e edition, err error) {
	e.text, err = os.ReadFile(path)
	if _, err := fmt.Sscanf(string(e.text), editionLine, &e.epoch, &e.serial); err == nil {
		_, e.text, _ = bytes.Cut(e.text, []byte("\n"))
	}
	return e, err
}

func (s *Server) writeEdition(path string, e edition) error {
	text := append(fmt.Appendf(nil, editionLine, e.epoch, e.serial), e.text...)
	if old, err := os.ReadFile(path); err == nil && bytes.Equal(old, text) {
		return nil
	}
	return s.Tools.Write(path, text)
}

// readShared fails on a node that has never heard from a primary.
func (s *Server) readShared() (edition, error) { return readEdition(s.ServerPath(sharedFile)) }

// readBase takes a data directory without the file to have none of the values that this node has heard of.
func (s *Server) readBase() edition {
	if base, err := readEdition(s.DataPath(baseFile)); err == nil {
		return base
	}
	heard, _ := s.readShared() // a new node has none
	unknown := pgconf.Parse(heard.text)
	for name := range unknown {
		unknown[name] = unsure
	}
	return edition{text: unknown.Text()}
}

func (e edition) unsureOf(names []string) edition {
	values := pgconf.Parse(e.text)
	for _, name := range names {
		values[name] = unsure
	}
	return edition{e.epoch, e.serial, values.Text()}
}

// noteIntent comes before the changes. One that was stored and never noted would pass for this node's own, and outlive the primary's RESET.
func (s *Server) noteIntent(base edition, changes pgconf.Values) error {
	stored := s.readOverrides()
	names := slices.DeleteFunc(slices.Collect(maps.Keys(changes)), func(name string) bool { return changes[name] == stored[name] })
	if len(names) == 0 {
		return nil
	}
	return s.writeEdition(s.DataPath(baseFile), base.unsureOf(names))
}

// noteShared follows the changes. Those that were refused, or are only proposed, stay as they were before, and so are tried again.
func (s *Server) noteShared(e, before edition, unstored []string) error {
	kept, base := pgconf.Parse(before.text), pgconf.Parse(e.text)
	for _, name := range unstored {
		base.Apply(pgconf.Values{name: kept[name]})
	}
	err := s.writeEdition(s.ServerPath(sharedFile), e)
	if err != nil && bytes.Equal(base.Text(), s.readBase().text) {
		return err
	}
	// The base must fit the data, also while the agent's directory is full.
	return errors.Join(err, s.writeEdition(s.DataPath(baseFile), edition{e.epoch, e.serial, base.Text()}))
}

// stampOverrides gives a primary's overrides as they are now. The clock keeps a serial
// number from being used twice, if the agent dies between publishing and storing it.
func (s *Server) stampOverrides() edition {
	last, _ := s.readShared() // the first has none before it
	proposed, _ := s.readProposed()
	now := edition{s.Leads(), last.serial, proposed.Shared().Text()}
	if now.epoch == 0 {
		return last // the server has just stopped
	}
	if now.epoch != last.epoch || !bytes.Equal(now.text, last.text) {
		now.serial = max(last.serial+1, uint64(time.Now().UnixMicro()))
	}
	return now
}

// changesSince gives an empty value to what is to be reset, as is a size with which this server could not start.
func (e edition) changesSince(before edition, p *profile) pgconf.Values {
	now, changes := pgconf.Parse(e.text).Shared(), pgconf.Values{}
	for _, name := range differences(pgconf.Parse(before.text), now) {
		if changes[name] = now[name]; now.Number(name) < p.sizes[name] {
			changes[name] = ""
		}
	}
	return changes
}

func (s *Server) copyOverrides(e edition, p *profile) (refused []string, err error) {
	s.sharing.obeying.Lock()
	defer s.sharing.obeying.Unlock()
	leads, following := s.Epochs()
	promoted := leads != 0
	if promoted {
		return nil, errors.New("the server is being promoted")
	}
	e.epoch = cmp.Or(e.epoch, following) // an older agent names none
	base := s.readBase()
	changes := e.changesSince(base, p)
	if err := s.noteIntent(base, changes); err != nil {
		return nil, err
	}
	if refused, err = s.alterSystem(changes); err != nil {
		return nil, err
	}
	return refused, s.noteShared(e, base, refused)
}

// Overrides implements engine.Heir.
func (s *Server) Overrides() cluster.Overrides {
	e, _ := s.readShared() // a new node has none
	refused := !maps.Equal(pgconf.Parse(e.text), pgconf.Parse(s.readBase().text))
	return cluster.Overrides{Epoch: e.epoch, Serial: e.serial, Text: base64.StdEncoding.EncodeToString(e.text), Refused: refused}
}

// Inherit implements engine.Heir.
func (s *Server) Inherit(o cluster.Overrides) { s.sharing.inherited = o }

// catchUpOverrides is copyOverrides for a server that may not answer. It takes
// the edition that this node last heard instead, unless the offered one is newer.
func (s *Server) catchUpOverrides(offered edition, p *profile) error {
	s.sharing.obeying.Lock()
	defer s.sharing.obeying.Unlock()
	e, err := s.readShared()
	if offered.compare(e) > 0 {
		e = offered
	} else if err != nil {
		return nil //nolint:nilerr // a new node has none
	}
	base := s.readBase()
	if e.compare(base) < 0 {
		return nil // it is the agent's directory that has come back old
	}
	var refused []string
	changes, stored := e.changesSince(base, p), s.readOverrides()
	for name, value := range changes {
		if value == "" || value == stored[name] {
			continue
		}
		// A value that ALTER SYSTEM would refuse keeps a server from starting.
		if err := s.Tools.CheckValues(map[string]string{name: pgconf.Plain(value)}); err != nil {
			s.Opts.Log.Warn(refusedSetting, "setting", name, "error", err)
			refused = append(refused, name)
			delete(changes, name)
		}
	}
	if err := s.noteIntent(base, changes); err != nil {
		return err
	}
	if err := s.storeOverrides(changes); err != nil {
		return err
	}
	return s.noteShared(e, base, refused)
}

// updateOverrides comes before a start, which may fail for just what the primary has since taken back.
func (s *Server) updateOverrides() {
	var b bulletin
	var err error
	if beat := s.Opts.Leader(); beat != nil && beat.Bulletin != nil {
		err = json.Unmarshal(beat.Bulletin.Body, &b)
	}
	if err := errors.Join(err, s.catchUpOverrides(b.edition(), &profile{})); err != nil {
		s.Opts.Log.Warn("the server starts without the primary's last ALTER SYSTEM", "error", err)
	}
}

// ownOverrides is a node's AutoConf and baseFile, since every way of rebuilding copies the source's.
type ownOverrides struct {
	Own  []byte
	Base []byte `json:",omitempty"`
	// Files is ownFiles, as it was before the first attempt.
	Files []string `json:",omitempty"`
}

func (s *Server) saveOverrides() (o ownOverrides) {
	o.Own, _ = os.ReadFile(s.DataPath(pgconf.AutoConf)) // it need not exist
	o.Base, _ = os.ReadFile(s.DataPath(baseFile))       // likewise
	o.Files = s.ownFiles()
	return o
}

// restoreOverrides takes, for a node that had none, the source's as an old edition of the primary's. So what the primary lacks is reset.
func (s *Server) restoreOverrides(o ownOverrides) error {
	if o.Own == nil {
		o.Own = s.readOverrides().Shared().Text()
		o.Base = append(fmt.Appendf(nil, editionLine, 0, 0), o.Own...)
	}
	if err := s.Tools.Write(s.DataPath(pgconf.AutoConf), o.Own); err != nil {
		return err
	}
	if o.Base == nil {
		return pgnode.RemoveIfExists(s.DataPath(baseFile))
	}
	return s.Tools.Write(s.DataPath(baseFile), o.Base)
}

// storeOverrides is alterSystem for a server that may not answer.
func (s *Server) storeOverrides(changes pgconf.Values) error {
	return s.editOverrides(func(o pgconf.Values) { o.Apply(changes) })
}

// takeOverSettings comes before a promotion, after which sessions must have the settings that they had.
// So it undoes what ALTER SYSTEM has done to them on this standby alone. A failure does not stop a failover.
func (s *Server) takeOverSettings() {
	s.sharing.mu.Lock()
	p := cmp.Or(s.sharing.profile, &profile{})
	s.sharing.mu.Unlock()
	newest := s.sharing.inherited
	text, err := base64.StdEncoding.DecodeString(newest.Text)
	if err == nil {
		err = s.catchUpOverrides(edition{newest.Epoch, newest.Serial, text}, p)
	}
	if err != nil {
		s.Opts.Log.Error("cannot take over the old primary's last ALTER SYSTEM", "error", err)
	}
	e, err := readEdition(s.DataPath(baseFile))
	if err != nil {
		return
	}
	shared := pgconf.Parse(e.text)
	for _, name := range differences(s.readOverrides(), shared) {
		if !p.bearsOnAnswers(name) || shared[name] == unsure {
			continue
		}
		err := s.storeOverrides(pgconf.Values{name: shared[name]})
		s.Opts.Log.Warn("undoing ALTER SYSTEM that the old primary did not share", "setting", name, "error", err)
	}
}
