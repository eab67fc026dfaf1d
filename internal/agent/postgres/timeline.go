package postgres

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/cluster"
)

// PostgreSQL numbers a new timeline after the last in an unbroken run of
// history files. A file of this text fills the place of an epoch that is not
// in this history, so that timeline and epoch stay equal.
const placeholder = "# This epoch is not an ancestor of the current one.\n"

// format1Reason ends a history file that commit 3599dc4 wrote. That is not the
// copy in the archive, which is the promoted server's, and an archive may refuse it.
const format1Reason = "\tpromotion\n"

const segmentNameLength = 24

func (s *Server) historyPath(timeline uint64) string {
	return s.DataPath("pg_wal", fmt.Sprintf("%08X.history", timeline))
}

// segmentPath names the file that has that place in the timeline's log.
func (s *Server) segmentPath(timeline uint64, at cluster.LSN, segmentSize uint64) string {
	return s.DataPath("pg_wal", segmentName(timeline, uint64(at), segmentSize))
}

func segmentName(timeline, at, segmentSize uint64) string {
	return fmt.Sprintf("%08X%08X%08X", timeline, at>>32, uint64(uint32(at))/segmentSize)
}

func (s *Server) walFiles() ([]string, error) {
	dir, err := os.Open(s.DataPath("pg_wal"))
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	return dir.Readdirnames(0)
}

// historyFiles lists the timelines that have one, in rising order.
func (s *Server) historyFiles() ([]uint64, error) {
	names, err := s.walFiles()
	var timelines []uint64
	for _, name := range names {
		if number, ok := strings.CutSuffix(name, ".history"); ok {
			if timeline, err := strconv.ParseUint(number, 16, 32); err == nil {
				timelines = append(timelines, timeline)
			}
		}
	}
	slices.Sort(timelines)
	return timelines, err
}

// readHistory returns the timeline's ancestry. That of a placeholder has only itself.
func (s *Server) readHistory(timeline uint64) (cluster.History, error) {
	text, err := os.ReadFile(s.historyPath(timeline))
	if err != nil {
		return nil, err
	}
	history, err := cluster.ParseHistory(text, timeline)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s.historyPath(timeline), err)
	}
	return history, nil
}

// isNamesake reports whether the server's timeline only shares its number with one of that history, as another cluster's may.
func (s *Server) isNamesake(timeline uint64, history cluster.History) bool {
	own, _ := s.readHistory(timeline) // the first has none
	i := slices.IndexFunc(history, func(f cluster.Fork) bool { return f.Epoch == timeline })
	return len(own) > 1 && i > 0 && own[len(own)-1] != history[i]
}

// writeHistories supplies every missing history file up to last. It goes
// downwards, so that a running standby never takes a lesser one for the newest.
func (s *Server) writeHistories(history cluster.History, last uint64) error {
	for timeline := last; timeline > 1; timeline-- {
		if pgnode.Exists(s.historyPath(timeline)) {
			continue
		}
		text := []byte(placeholder)
		if i := slices.IndexFunc(history, func(f cluster.Fork) bool { return f.Epoch == timeline }); i > 0 {
			text = s.historyText(history, i)
		}
		if err := s.Tools.Write(s.historyPath(timeline), text); err != nil {
			return err
		}
	}
	return nil
}

// historyText is the file of history[i] in the bytes of the server that wrote it, since an archive may refuse a copy that differs.
// That server has added a line to its parent's file. Only a restore gives a reason of its own, which the newest file here has.
func (s *Server) historyText(history cluster.History, i int) []byte {
	var known []byte
	for j := len(history) - 1; j > 0 && known == nil; j-- {
		text, _ := os.ReadFile(s.historyPath(history[j].Epoch)) // it may be missing too
		if own, _ := cluster.ParseHistory(text, history[j].Epoch); slices.Equal(own, history[:j+1]) && !bytes.HasSuffix(text, []byte(format1Reason)) {
			known = append([]byte("\n"), text...)
		}
	}
	start := func(j int) []byte { return fmt.Appendf(nil, "\n%d\t", history[j].Epoch) }
	text, _, _ := bytes.Cut(known, start(i))
	for j := range i {
		if !bytes.Contains(text, start(j)) {
			text = fmt.Appendf(text, "%s%s\tno recovery target specified\n", start(j), s.Tools.Spell(history[j+1].Start))
		}
	}
	return text[1:]
}

// dropUnreachedTimelines removes the history files of epochs that a stopped
// server's log does not reach. With one of them it would refuse to follow a
// later epoch that passed it by, and once promoted would claim it as a parent.
func (s *Server) dropUnreachedTimelines(ctx context.Context) error {
	timelines, err := s.historyFiles()
	if err != nil {
		return err
	}
	control, err := s.ControlData(ctx)
	if err != nil {
		return err
	}
	certain := max(control.Number("Latest checkpoint's TimeLineID"), control.Number("Min recovery ending loc's timeline"))
	for _, timeline := range slices.Backward(timelines) {
		if timeline <= certain {
			break
		}
		if reached, err := s.reaches(ctx, timeline, control.Number("Bytes per WAL segment")); reached || err != nil {
			return err
		}
		if err := os.Remove(s.historyPath(timeline)); err != nil {
			return err
		}
	}
	return nil
}

// reaches reports whether the log on disk has the timeline's first record.
func (s *Server) reaches(ctx context.Context, timeline, segmentSize uint64) (bool, error) {
	history, err := s.readHistory(timeline)
	if err != nil || len(history) == 1 || segmentSize == 0 {
		return false, err
	}
	fork := history[len(history)-1].Start
	// A segment is all zeros until the receiver first writes to it.
	if _, written := s.readHeader(timeline, uint64(fork)-uint64(fork)%segmentSize, segmentSize); !written {
		return false, nil
	}
	// Unless it is given a segment, pg_waldump takes their size from any one, and fails if that is empty.
	args := []string{"-s", fork.String(), "-n", "1", s.segmentPath(timeline, fork, segmentSize)}
	if next := s.segmentPath(timeline, fork+cluster.LSN(segmentSize), segmentSize); pgnode.Exists(next) {
		args = append(args, next) // the record may end there
	}
	output, err := engine.Output(s.Tools.Command(ctx, "pg_waldump", args...))
	if bytes.Contains(output, []byte("could not find a valid record")) {
		return false, nil
	}
	return err == nil, err
}

// oldestKept is the start of the oldest segment, or zero if that cannot be told.
func (s *Server) oldestKept() cluster.LSN {
	names, _ := s.walFiles()
	names = slices.DeleteFunc(names, func(name string) bool { return len(name) != segmentNameLength })
	if len(names) == 0 {
		return 0
	}
	oldest := slices.MinFunc(names, func(a, b string) int { return strings.Compare(a[8:], b[8:]) })
	var high, low uint64
	info, err := os.Stat(s.DataPath("pg_wal", oldest))
	if _, scanErr := fmt.Sscanf(oldest[8:], "%08X%08X", &high, &low); err != nil || scanErr != nil {
		return 0
	}
	return cluster.LSN(high<<32 + low*uint64(info.Size()))
}
