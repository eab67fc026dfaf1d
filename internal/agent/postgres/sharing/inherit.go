package sharing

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
	// SharedFile has the primary's overrides as this node last heard them, whatever becomes of its data.
	SharedFile = "shared.conf"
	// BaseFile has those that postgresql.auto.conf has been given, so that a change of the primary's can be told
	// from one of this node's. It lies beside that file, so that a disk that comes back old has the one that fits.
	BaseFile = "holdfast.shared"
	// editionLine heads both, unless an older agent wrote the file.
	editionLine = "# epoch %d, serial %d\n"
	// unsure stands in BaseFile for a value that may or may not have been stored. It differs from whatever the primary has or lacks.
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

func (k *Keeper) writeEdition(path string, e edition) error {
	text := append(fmt.Appendf(nil, editionLine, e.epoch, e.serial), e.text...)
	if old, err := os.ReadFile(path); err == nil && bytes.Equal(old, text) {
		return nil
	}
	return k.Tools.Write(path, text)
}

// readShared fails on a node that has never heard from a primary.
func (k *Keeper) readShared() (edition, error) { return readEdition(k.ServerPath(SharedFile)) }

// readBase takes a data directory without the file to have none of the values that this node has heard of.
func (k *Keeper) readBase() edition {
	if base, err := readEdition(k.DataPath(BaseFile)); err == nil {
		return base
	}
	heard, _ := k.readShared() // a new node has none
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
func (k *Keeper) noteIntent(base edition, changes pgconf.Values) error {
	stored := k.ReadOverrides()
	names := slices.DeleteFunc(slices.Collect(maps.Keys(changes)), func(name string) bool { return changes[name] == stored[name] })
	if len(names) == 0 {
		return nil
	}
	return k.writeEdition(k.DataPath(BaseFile), base.unsureOf(names))
}

// noteShared follows the changes. Those that were refused, or are only proposed, stay as they were before, and so are tried again.
func (k *Keeper) noteShared(e, before edition, unstored []string) error {
	kept, base := pgconf.Parse(before.text), pgconf.Parse(e.text)
	for _, name := range unstored {
		base.Apply(pgconf.Values{name: kept[name]})
	}
	err := k.writeEdition(k.ServerPath(SharedFile), e)
	if err != nil && bytes.Equal(base.Text(), k.readBase().text) {
		return err
	}
	// The base must fit the data, also while the agent's directory is full.
	return errors.Join(err, k.writeEdition(k.DataPath(BaseFile), edition{e.epoch, e.serial, base.Text()}))
}

// stampOverrides gives a primary's overrides as they are now. The clock keeps a serial
// number from being used twice, if the agent dies between publishing and storing it.
func (k *Keeper) stampOverrides() edition {
	last, _ := k.readShared() // the first has none before it
	proposed, _ := k.readProposed()
	now := edition{k.Leads(), last.serial, proposed.Shared().Text()}
	if now.epoch == 0 {
		return last // the server has just stopped
	}
	if now.epoch != last.epoch || !bytes.Equal(now.text, last.text) {
		now.serial = max(last.serial+1, uint64(time.Now().UnixMicro()))
	}
	return now
}

// changesSince gives an empty value to what is to be reset, as is a size with which this server could not start.
func (e edition) changesSince(before edition, p *Profile) pgconf.Values {
	now, changes := pgconf.Parse(e.text).Shared(), pgconf.Values{}
	for _, name := range Differences(pgconf.Parse(before.text), now) {
		if changes[name] = now[name]; now.Number(name) < p.sizes[name] {
			changes[name] = ""
		}
	}
	return changes
}

func (k *Keeper) copyOverrides(e edition, p *Profile) (refused []string, err error) {
	k.obeying.Lock()
	defer k.obeying.Unlock()
	leads, following := k.Epochs()
	promoted := leads != 0
	if promoted {
		return nil, errors.New("the server is being promoted")
	}
	e.epoch = cmp.Or(e.epoch, following) // an older agent names none
	base := k.readBase()
	changes := e.changesSince(base, p)
	if err := k.noteIntent(base, changes); err != nil {
		return nil, err
	}
	if refused, err = k.alterSystem(changes); err != nil {
		return nil, err
	}
	return refused, k.noteShared(e, base, refused)
}

// Overrides is that of engine.Heir.
func (k *Keeper) Overrides() cluster.Overrides {
	e, _ := k.readShared() // a new node has none
	refused := !maps.Equal(pgconf.Parse(e.text), pgconf.Parse(k.readBase().text))
	return cluster.Overrides{Epoch: e.epoch, Serial: e.serial, Text: base64.StdEncoding.EncodeToString(e.text), Refused: refused}
}

// Inherit is that of engine.Heir.
func (k *Keeper) Inherit(o cluster.Overrides) { k.inherited = o }

// catchUpOverrides is copyOverrides for a server that may not answer. It takes
// the edition that this node last heard instead, unless the offered one is newer.
func (k *Keeper) catchUpOverrides(offered edition, p *Profile) error {
	k.obeying.Lock()
	defer k.obeying.Unlock()
	e, err := k.readShared()
	if offered.compare(e) > 0 {
		e = offered
	} else if err != nil {
		return nil //nolint:nilerr // a new node has none
	}
	base := k.readBase()
	if e.compare(base) < 0 {
		return nil // it is the agent's directory that has come back old
	}
	var refused []string
	changes, stored := e.changesSince(base, p), k.ReadOverrides()
	for name, value := range changes {
		if value == "" || value == stored[name] {
			continue
		}
		// A value that ALTER SYSTEM would refuse keeps a server from starting.
		if err := k.Tools.CheckValues(map[string]string{name: pgconf.Plain(value)}); err != nil {
			k.Opts.Log.Warn(refusedSetting, "setting", name, "error", err)
			refused = append(refused, name)
			delete(changes, name)
		}
	}
	if err := k.noteIntent(base, changes); err != nil {
		return err
	}
	if err := k.storeOverrides(changes); err != nil {
		return err
	}
	return k.noteShared(e, base, refused)
}

// UpdateOverrides comes before a start, which may fail for just what the primary has since taken back.
func (k *Keeper) UpdateOverrides() {
	var b bulletin
	var err error
	if beat := k.Opts.Leader(); beat != nil && beat.Bulletin != nil {
		err = json.Unmarshal(beat.Bulletin.Body, &b)
	}
	if err := errors.Join(err, k.catchUpOverrides(b.edition(), &Profile{})); err != nil {
		k.Opts.Log.Warn("the server starts without the primary's last ALTER SYSTEM", "error", err)
	}
}

// Saved is a node's AutoConf and BaseFile, since every way of rebuilding copies the source's.
type Saved struct {
	Own  []byte
	Base []byte `json:",omitempty"`
	// Files is ownFiles, as it was before the first attempt.
	Files []string `json:",omitempty"`
}

func (k *Keeper) SaveOverrides(files []string) (o Saved) {
	o.Own, _ = os.ReadFile(k.DataPath(pgconf.AutoConf)) // it need not exist
	o.Base, _ = os.ReadFile(k.DataPath(BaseFile))       // likewise
	o.Files = files
	return o
}

// RestoreOverrides takes, for a node that had none, the source's as an old edition of the primary's. So what the primary lacks is reset.
func (k *Keeper) RestoreOverrides(o Saved) error {
	if o.Own == nil {
		o.Own = k.ReadOverrides().Shared().Text()
		o.Base = append(fmt.Appendf(nil, editionLine, 0, 0), o.Own...)
	}
	if err := k.Tools.Write(k.DataPath(pgconf.AutoConf), o.Own); err != nil {
		return err
	}
	if o.Base == nil {
		return pgnode.RemoveIfExists(k.DataPath(BaseFile))
	}
	return k.Tools.Write(k.DataPath(BaseFile), o.Base)
}

// storeOverrides is alterSystem for a server that may not answer.
func (k *Keeper) storeOverrides(changes pgconf.Values) error {
	return k.EditOverrides(func(o pgconf.Values) { o.Apply(changes) })
}

// TakeOverSettings comes before a promotion, after which sessions must have the settings that they had.
// So it undoes what ALTER SYSTEM has done to them on this standby alone. A failure does not stop a failover.
func (k *Keeper) TakeOverSettings() {
	k.mu.Lock()
	p := cmp.Or(k.profile, &Profile{})
	k.mu.Unlock()
	newest := k.inherited
	text, err := base64.StdEncoding.DecodeString(newest.Text)
	if err == nil {
		err = k.catchUpOverrides(edition{newest.Epoch, newest.Serial, text}, p)
	}
	if err != nil {
		k.Opts.Log.Error("cannot take over the old primary's last ALTER SYSTEM", "error", err)
	}
	e, err := readEdition(k.DataPath(BaseFile))
	if err != nil {
		return
	}
	shared := pgconf.Parse(e.text)
	for _, name := range Differences(k.ReadOverrides(), shared) {
		if !p.BearsOnAnswers(name) || shared[name] == unsure {
			continue
		}
		err := k.storeOverrides(pgconf.Values{name: shared[name]})
		k.Opts.Log.Warn("undoing ALTER SYSTEM that the old primary did not share", "setting", name, "error", err)
	}
}
