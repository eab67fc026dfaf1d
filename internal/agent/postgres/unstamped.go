package postgres

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"holdfast/internal/agent/postgres/wal"
	"holdfast/internal/shared/cluster"
)

// A stamp vouches only for the checkpoints before it, and a server goes on making them while its agent is down.
// Such a checkpoint has put each page that the log changed before it on the disk, so a page that is older shows an old disk.

const (
	// stampedRedo is the key, among the stamps, of where replay would have begun as they were made.
	stampedRedo = "redo"
	redoOffset  = 40
)

var (
	firstPagePattern = regexp.MustCompile(`blkref #0: rel (\d+)/(\d+)/(\d+) blk (\d+)`)
	// Of the shared catalogs, only pg_database is changed in place.
	sharedRowPattern = regexp.MustCompile(`INPLACE off:? (\d+).*blkref #0: rel 1664/0/(\d+) blk (\d+)`)
	pathPattern      = regexp.MustCompile(`pg_tblspc/(\d+)/PG_[^/]+/(\d+/\d+)`)
)

// readRedo is zero if the control file was being written.
func (s *Server) readRedo() int64 {
	control, _ := os.ReadFile(s.DataPath(controlFile))
	if controlLength(control) == 0 {
		return 0
	}
	return int64(binary.NativeEndian.Uint64(control[redoOffset:]))
}

// checkUnstamped is for a server that has stopped. A log that cannot be read shows nothing.
func (s *Server) checkUnstamped(ctx context.Context) error {
	stamped := s.readStamps()[stampedRedo]
	if stamped == 0 || stamped >= s.readRedo() {
		return nil
	}
	control, controlErr := s.ControlData(ctx)
	l, err := s.readOwnLog(ctx, nil)
	if err != nil || controlErr != nil {
		return ctx.Err()
	}
	pageSize, pagesInFile := int64(control.Number("Database block size")), int64(control.Number("Blocks per segment of large relation"))
	dirs := map[string]string{}
	for _, dir := range s.tablespaces("*") {
		dirs[filepath.Base(filepath.Dir(dir))] = dir
	}
	stale := map[string]bool{} // by tablespace/database/file number
	forget := func(gone func(database string) bool) {
		maps.DeleteFunc(stale, func(relation string, _ bool) bool { return gone(filepath.Dir(relation)) })
	}
	if err := l.Dump(ctx, max(cluster.LSN(stamped), l.wal.OldestKept()), wal.Endless, func(line []byte) bool {
		r := wal.ParseRecord(line)
		if oid := s.beingDropped(r, line, pageSize); oid != "" {
			forget(func(database string) bool { return filepath.Base(database) == oid })
		}
		switch r.Kind {
		case "Heap", "Heap2", "Btree":
			m := firstPagePattern.FindStringSubmatch(string(line))
			// The other records of Heap2 may leave a page's position as it is.
			if m == nil || dirs[m[1]] == "" || r.At >= l.Written.Redo || r.Kind == "Heap2" && !bytes.HasPrefix(r.Description, []byte("MULTI_INSERT")) {
				break
			}
			path, page := filepath.Join(dirs[m[1]], m[2], m[3]), wal.Number([]byte(m[4]))
			if page >= pagesInFile {
				path += fmt.Sprintf(".%d", page/pagesInFile)
			}
			if lastChange(path, page%pagesInFile*pageSize) <= r.At {
				stale[strings.Join(m[1:4], "/")] = true
			}
		case "Storage", "Transaction": // the file has been cut or dropped since
			for _, m := range pathPattern.FindAllStringSubmatch(string(r.Description), -1) {
				delete(stale, m[1]+"/"+m[2])
			}
		case "Database":
			dropped := strings.Fields(string(r.Description))
			forget(func(database string) bool {
				return len(dropped) > 0 && dropped[0] == "DROP" && slices.Contains(dropped, database)
			})
			// A move removes the original before it logs that.
			if m := copyPattern.FindStringSubmatch(string(r.Description)); m != nil && (fileCopy{database: m[2], to: m[3]}).moves() {
				forget(func(database string) bool { return database == m[1] })
			}
		}
		return r.At < l.Written.Redo || len(stale) > 0
	}); err != nil || len(stale) == 0 {
		return ctx.Err()
	}
	oid, _, _ := strings.Cut(slices.Min(slices.Collect(maps.Keys(stale))), "/")
	return s.errOldTablespace(oid)
}

// beingDropped returns the OID of the database that this record marks invalid, if any. DROP DATABASE then discards
// its pages, makes a checkpoint and removes its files, and logs that only at the end. The record does not name it, but the row does.
func (s *Server) beingDropped(r wal.Record, line []byte, pageSize int64) string {
	const pageHeader, itemSize, itemOffset, headerLength, connLimit, invalid = 24, 4, 1<<15 - 1, 22, 80, -2
	if r.Kind != "Heap" || !bytes.HasPrefix(r.Description, []byte("INPLACE")) {
		return ""
	}
	m := sharedRowPattern.FindSubmatch(line)
	if m == nil {
		return ""
	}
	catalog, _ := os.ReadFile(s.DataPath("global", string(m[2]))) // one that is missing shows nothing
	at := func(offset int64) uint32 {
		if offset += wal.Number(m[3]) * pageSize; offset+4 <= int64(len(catalog)) {
			return binary.NativeEndian.Uint32(catalog[offset:])
		}
		return 0
	}
	row := int64(at(pageHeader+(wal.Number(m[1])-1)*itemSize) & itemOffset)
	if row += int64(uint8(at(row + headerLength))); int32(at(row+connLimit)) != invalid {
		return ""
	}
	return strconv.FormatUint(uint64(at(row)), 10)
}

// lastChange is zero for a page that is missing.
func lastChange(path string, offset int64) cluster.LSN {
	file, err := os.Open(path)
	if err != nil {
		return 0
	}
	defer file.Close()
	head := make([]byte, pageLSNSize)
	_, _ = file.ReadAt(head, offset) // it stays zero
	return pageLSN(head)
}
