package postgres

import (
	"archive/tar"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/agent/postgres/wal"
	"holdfast/internal/shared/cluster"
)

// A standby that has the log up to the shutdown checkpoint has the same relations and transactions, so the shelves are as good there.

// ErrNoShelves means that this node has kept no unlogged relations for that point of the log.
var ErrNoShelves = errors.New("no unlogged tables are kept for that position")

// ErrShortOfShelves means that it has kept them for a later point.
var ErrShortOfShelves = errors.New("the log lacks the shutdown for which the unlogged tables are kept")

// spareRoom is what the shelves must leave free on a disk.
const spareRoom = 64 << 20

// ShelfSizes gives the bytes of the unlogged relations in each database's directory, by its name in the data directory.
func (s *Server) ShelfSizes() map[string]int64 {
	sizes := map[string]int64{}
	for path := range s.unloggedParts {
		if info, err := os.Stat(path); err == nil { // or else it has been dropped
			dir, _ := filepath.Rel(s.Opts.DataDir, filepath.Dir(path)) // it is below that
			sizes[dir] += info.Size()
		}
	}
	return sizes
}

// CouldTakeShelves says what would make TakeShelves fail for shelves of those sizes. It may be called beside an op.
func (s *Server) CouldTakeShelves(ctx context.Context, sizes map[string]int64) error {
	needed := map[uint64]int64{}
	for dir, size := range sizes {
		var place syscall.Stat_t
		if err := syscall.Stat(s.DataPath(dir), &place); err != nil {
			return fmt.Errorf("%s: %w", dir, err)
		}
		needed[place.Dev] += size
		if err := checkShelfRoom(s.DataPath(dir), needed[place.Dev]); err != nil {
			return err
		}
	}
	own := pgnode.Session{Config: s.Login, Rescue: s.Rescue}
	defer own.Close()
	return checkEndCommand(ctx, &own)
}

func checkShelfRoom(dir string, size int64) error {
	var disk syscall.Statfs_t
	if syscall.Statfs(dir, &disk) == nil && int64(disk.Bavail)*disk.Bsize < size+spareRoom {
		return fmt.Errorf("%s must have %d MB free: %w", dir, (size+spareRoom)>>20+1, syscall.ENOSPC)
	}
	return nil
}

func checkEndCommand(ctx context.Context, session *pgnode.Session) error {
	var barred bool
	err := session.Row(ctx, "select source = 'command line' from pg_settings where name = '"+pgconf.EndCommand+"'", &barred)
	if barred {
		return errors.New("an older release has started this server")
	}
	return err
}

// LacksShelves is for a server that is about to be promoted. It gives the end of its log, and whether a primary may have kept shelves for that.
// Unless they were announced, only a log that ends with a shutdown suggests so.
func (s *Server) LacksShelves(announced bool) (end cluster.Position, lacks bool) {
	if s.settled == nil {
		return end, false
	}
	end = *s.settled
	return end, !s.hasShelvesFor(end) && (announced || endsWithShutdown(s.lastOfLog(end)))
}

// lastOfLog is the last bytes of records, without the pages' headers.
func (s *Server) lastOfLog(end cluster.Position) (tail []byte) {
	const pageSize, pageHeader, segmentHeader = 8192, 24, 40
	for at := uint64(end.LSN); len(tail) < oneCheckpoint && at > s.segmentSize; {
		page := (at - 1) / pageSize * pageSize
		from := page + pageHeader
		if page%s.segmentSize == 0 {
			from = page + segmentHeader
		}
		file, err := os.Open(filepath.Join(s.LogDir(), wal.SegmentName(end.Epoch, page, s.segmentSize)))
		if err != nil {
			return tail
		}
		part := make([]byte, at-min(at, max(from, at-oneCheckpoint)))
		_, _ = file.ReadAt(part, int64((at-uint64(len(part)))%s.segmentSize)) // zeros are no record
		file.Close()
		tail, at = slices.Concat(part, tail), page
	}
	return tail
}

// endsWithShutdown looks for the header of a record that fills the rest, with no transaction and with zeros for its kind. A wrong yes costs a question.
func endsWithShutdown(tail []byte) bool {
	const headerSize, alignment, xid, kind = 24, 8, 4, 16
	for ; len(tail) > headerSize; tail = tail[alignment:] {
		if length := int(binary.NativeEndian.Uint32(tail)); (length+alignment-1)/alignment*alignment == len(tail) &&
			binary.NativeEndian.Uint32(tail[xid:]) == 0 && binary.NativeEndian.Uint16(tail[kind:]) == 0 {
			return true
		}
	}
	return false
}

// SendShelves writes them as a tar archive, which ends with the note. Each file has the name that it is to get in the data directory.
func (s *Server) SendShelves(w io.Writer, end cluster.Position) error {
	s.shelving.Lock()
	note, whole := s.readShelfNote()
	shelves := s.shelves()
	s.shelving.Unlock()
	if whole && end.Compare(note.Checkpoint) <= 0 {
		return ErrShortOfShelves
	} else if !whole || !note.endsAt(end) {
		return ErrNoShelves
	}
	archive := tar.NewWriter(w)
	for _, shelf := range shelves {
		files, err := os.ReadDir(shelf)
		if err != nil {
			return err
		}
		dir, _ := filepath.Rel(s.Opts.DataDir, filepath.Dir(shelf)) // it is below that
		for _, file := range files {
			if err := sendFile(archive, filepath.Join(shelf, file.Name()), filepath.Join(dir, file.Name())); err != nil {
				return err
			}
		}
	}
	// The note goes before any file does, so this fails if one was missed.
	if err := sendFile(archive, s.DataPath(shelfName), shelfName); err != nil {
		return err
	}
	return archive.Close()
}

func sendFile(archive *tar.Writer, path, name string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if err := archive.WriteHeader(&tar.Header{Name: name, Size: info.Size()}); err != nil {
		return err
	}
	_, err = io.Copy(archive, file)
	return err
}

// TakeShelves reads what SendShelves has written. It keeps all of that or nothing.
func (s *Server) TakeShelves(ctx context.Context, r io.Reader) (err error) {
	defer func() {
		if err != nil {
			err = errors.Join(err, s.clearShelves())
		}
	}()
	if err := checkEndCommand(ctx, &s.ops); err != nil {
		return err
	}
	if err := s.clearShelves(); err != nil {
		return err
	}
	var syncs errgroup.Group
	defer syncs.Wait() //nolint:errcheck // only after another error
	syncs.SetLimit(syncsAtOnce)
	for archive := tar.NewReader(r); ; {
		header, err := archive.Next()
		if err != nil {
			return err
		}
		if header.Name == shelfName {
			note, err := io.ReadAll(archive)
			if err := errors.Join(err, syncs.Wait()); err != nil {
				return err
			}
			return s.sealShelves(note)
		}
		file, err := s.takeFile(header, archive)
		if err != nil {
			return err
		}
		syncs.Go(func() error { return errors.Join(file.Sync(), file.Close()) })
	}
}

// takeFile returns a file that has yet to be synced. The disk works on each part while the next arrives.
func (s *Server) takeFile(header *tar.Header, content io.Reader) (*os.File, error) {
	const part = 8 << 20
	if parseRelationFile(header.Name).relation == "" {
		return nil, fmt.Errorf("%q is no relation's file", header.Name)
	}
	path, err := s.placeOnShelf(s.DataPath(header.Name))
	if err != nil {
		return nil, err
	}
	if err := checkShelfRoom(filepath.Dir(path), header.Size); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, s.Tools.FileMode(path))
	if err != nil {
		return nil, err
	}
	err = s.Tools.Own(path)
	for at := int64(0); at < header.Size && err == nil; at += part {
		_, err = io.CopyN(file, content, min(part, header.Size-at))
		_ = unix.SyncFileRange(int(file.Fd()), at, part, unix.SYNC_FILE_RANGE_WRITE) // the sync reports
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
