package postgres

import (
	"cmp"
	"context"
	"os"
	"regexp"
	"slices"
	"strings"

	"holdfast/internal/agent/postgres/wal"
	"holdfast/internal/shared/cluster"
)

// A rewind fetches the pages that the server's own log has changed since the fork, and then replays from a checkpoint before it.
// That mends all else, torn pages and hints too: whatever has changed between the two has a whole image in the log.
// A standby's hints have no record, but are only on pages that the lost transactions wrote. So the checkpoint precedes those too.
//
// What may be wrong is on the disk before anything is changed, and only ever grows. So after
// any interruption the same is fetched again, from whichever history has survived.

// extraReplay is how much more log a rewind replays, at some hundreds of megabytes a second, to spare its source writing out every buffer.
const extraReplay = 2 << 30

// suspects is the parts of the tables' files that replay may not put right. Relations are named database/file number.
type suspects struct {
	Pages map[string][]int64 `json:",omitempty"` // by relation; none if only its maps have changed
	Cuts  map[string]int64   `json:",omitempty"` // by relation: every page from this on
	Tails map[string]int64   `json:",omitempty"` // by file: every byte from this on
}

func (s *suspects) addPage(relation string, main bool, page int64) {
	if s.Pages == nil {
		s.Pages = map[string][]int64{}
	}
	pages := s.Pages[relation]
	if main {
		pages = append(pages, page)
	}
	s.Pages[relation] = pages
}

func (s *suspects) addCut(relation string, page int64) { lower(&s.Cuts, relation, page) }

func lower(m *map[string]int64, key string, to int64) {
	if *m == nil {
		*m = map[string]int64{}
	}
	if old, known := (*m)[key]; !known || to < old {
		(*m)[key] = to
	}
}

func (s *suspects) compact() {
	for relation, pages := range s.Pages {
		slices.Sort(pages)
		s.Pages[relation] = slices.Compact(pages)
	}
}

// relationFile is zero for any other file.
type relationFile struct {
	relation string
	main     bool  // not one of its maps
	part     int64 // a relation has a file for each gigabyte
}

var relationPattern = regexp.MustCompile(`^(?:global|(?:base|pg_tblspc/\d+/PG_[^/]+)/(\d+))/(\d+)(_fsm|_vm)?(?:\.(\d+))?$`)

func parseRelationFile(name string) relationFile {
	m := relationPattern.FindStringSubmatch(name)
	if m == nil {
		return relationFile{}
	}
	return relationFile{cmp.Or(m[1], "0") + "/" + m[2], m[3] == "", wal.Number([]byte(m[4]))}
}

// rewind puts the files right, as far as replay from p.Start will not.
func (m *mender) rewind(ctx context.Context, p *progress) error {
	// The source's files lack what is still in its buffers. Only the log since its own checkpoint has that.
	_, kept := m.log().Segment(m.src.written.Redo)
	if behind := p.Start.Redo - min(p.Start.Redo, m.src.written.Redo); m.src.standby && behind > 0 && (behind > extraReplay || !kept) {
		if err := m.src.flush(ctx, p.Start.Redo); err != nil {
			return err
		}
	}
	if m.src.written.Redo < p.Start.Redo {
		p.Start = m.src.written
	}
	if _, err := m.claimData(ctx, *p); err != nil {
		return err
	}
	// A new slot would begin at the last checkpoint, and none can move back. So one that is beyond the fork has to go.
	mark, _ := m.archive.ReadMark()
	m.keepsBacklog = mark.LSN <= p.Fork
	defer func() { m.keepsBacklog = false }()
	files, err := m.listFiles(ctx)
	if err != nil {
		return err
	}
	files = m.narrow(files, &p.Suspects)
	if err := m.writeProgress(*p); err != nil {
		return err
	}
	if err := m.dropOtherLog(ctx, m.src.upstream.History); err != nil {
		return err
	}
	if err := m.matchFiles(ctx, files); err != nil {
		return err
	}
	return m.fetchLog(ctx, p.Fork)
}

// log is this server's, as far as it lies on the source's history.
func (m *mender) log() *ownLog {
	return &ownLog{m.Server, &wal.Log{Dir: &m.wal, History: m.src.upstream.History, SegmentSize: cluster.LSN(m.src.segmentSize)}}
}

// fetchLog takes the history's segments from the fork's on, of which the last is unfinished. Streaming would
// ask for each timeline in turn, and a source that was rebuilt itself may have a segment only under the last one's name.
func (m *mender) fetchLog(ctx context.Context, from cluster.LSN) error {
	end, err := m.src.reached(ctx)
	own := m.log()
	for at := from - from%own.SegmentSize; err == nil && at < end.LSN; at += own.SegmentSize {
		path, has := own.Segment(at)
		if _, finished := own.Segment(at + own.SegmentSize); has && finished {
			continue
		}
		var content []byte
		if content, err = m.src.read(ctx, m.segmentAt(m.src, at), m.src.segmentSize); err == nil && content != nil {
			m.fetched.Add(uint64(len(content)))
			err = m.Tools.Write(path, content)
		}
	}
	return err
}

// narrow leaves what is suspect of the relations' files. It adds those whose size is not the source's, which covers what either side has created or dropped.
func (m *mender) narrow(files []sourceFile, s *suspects) []sourceFile {
	resized := map[string]bool{}
	for _, f := range files {
		if r := parseRelationFile(f.Name); r.relation != "" {
			var size int64
			info, err := os.Lstat(m.DataPath(f.Name))
			if err == nil {
				size = info.Size()
			}
			if err != nil || size != f.Size {
				resized[r.relation] = true
				lower(&s.Tails, f.Name, min(size, f.Size)/m.src.pageSize*m.src.pageSize)
			}
		}
	}
	var narrowed []sourceFile
	for _, f := range files {
		r := parseRelationFile(f.Name)
		pages, changed := s.Pages[r.relation]
		cut, isCut := s.Cuts[r.relation]
		first := r.part * m.src.pagesInFile
		switch _, hasTail := s.Tails[f.Name]; {
		case r.relation == "":
			narrowed = append(narrowed, f)
			continue
		case !r.main && (changed || isCut || hasTail || resized[r.relation]): // the log does not show every change of a map
			lower(&s.Tails, f.Name, 0)
		case isCut && cut < first+m.src.pagesInFile:
			lower(&s.Tails, f.Name, max(0, cut-first)*m.src.pageSize)
		}
		tail, hasTail := s.Tails[f.Name]
		if f.tail = tail; !hasTail {
			f.tail = noTail
		}
		for _, page := range pages {
			if at := (page - first) * m.src.pageSize; at >= 0 && at < min(f.tail, f.Size) {
				f.pages = append(f.pages, at)
			}
		}
		// Replay does not write a map again whose bit it finds cleared, so each must be synced.
		if hasTail || f.pages != nil || strings.Contains(f.Name, "_vm") {
			narrowed = append(narrowed, f)
		}
	}
	return narrowed
}
