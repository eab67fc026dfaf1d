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
	"strings"

	"holdfast/internal/cluster"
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
	pathPattern      = regexp.MustCompile(`pg_tblspc/(\d+)/PG_[^/]+/(\d+/\d+)`)
)

// readRedo is zero if the control file was being written.
func (s *Server) readRedo() int64 {
	control, _ := os.ReadFile(s.dataPath(controlFile))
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
	control, controlErr := s.controlData(ctx)
	l, err := s.readOwnLog(ctx, nil)
	if err != nil || controlErr != nil {
		return ctx.Err()
	}
	pageSize, pagesInFile := int64(control.number("Database block size")), int64(control.number("Blocks per segment of large relation"))
	dirs := map[string]string{}
	for _, dir := range s.tablespaces("*") {
		dirs[filepath.Base(filepath.Dir(dir))] = dir
	}
	stale := map[string]bool{} // by tablespace/database/file number
	if err := l.dump(ctx, max(cluster.LSN(stamped), l.oldestKept()), endless, func(line []byte) bool {
		r := parseRecord(line)
		switch r.kind {
		case "Heap", "Heap2", "Btree":
			m := firstPagePattern.FindStringSubmatch(string(line))
			// The other records of Heap2 may leave a page's position as it is.
			if m == nil || dirs[m[1]] == "" || r.at >= l.written.Redo || r.kind == "Heap2" && !bytes.HasPrefix(r.description, []byte("MULTI_INSERT")) {
				break
			}
			path, page := filepath.Join(dirs[m[1]], m[2], m[3]), number([]byte(m[4]))
			if page >= pagesInFile {
				path += fmt.Sprintf(".%d", page/pagesInFile)
			}
			if lastChange(path, page%pagesInFile*pageSize) <= r.at {
				stale[strings.Join(m[1:4], "/")] = true
			}
		case "Storage", "Transaction": // the file has been cut or dropped since
			for _, m := range pathPattern.FindAllStringSubmatch(string(r.description), -1) {
				delete(stale, m[1]+"/"+m[2])
			}
		case "Database":
			dropped := strings.Fields(string(r.description))
			maps.DeleteFunc(stale, func(relation string, _ bool) bool {
				return len(dropped) > 0 && dropped[0] == "DROP" && slices.Contains(dropped, filepath.Dir(relation))
			})
		}
		return r.at < l.written.Redo || len(stale) > 0
	}); err != nil || len(stale) == 0 {
		return ctx.Err()
	}
	oid, _, _ := strings.Cut(slices.Min(slices.Collect(maps.Keys(stale))), "/")
	return s.errOldTablespace(oid)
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
