package main

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/tools/local"
)

var keptLine = regexp.MustCompile(`up to (\S+) on timeline (\d+)`)

// takeover leaves the old home unfenced, and its clients writing, which is the worst that an operator can do.
func (s *stage) takeover() {
	before := s.status()
	home, far := before.Regions.Home, before.Regions.Far
	oldProxy := map[string]int{"region1": 0, "region2": 1}[home]
	refusal, _ := s.holdfast(far, "takeover", "--region", far, "--accept-loss") // it says what is wrong
	fmt.Println("while the home is up:", refusal)

	s.load.split.Store(true)
	s.link.cut.Store(true)
	time.Sleep(3 * time.Second)
	asked := time.Now()
	out, err := s.holdfast(far, "takeover", "--region", far, "--accept-loss")
	fmt.Println(out)
	check(err)
	time.Sleep(5 * time.Second)
	for _, r := range s.load.endedSince(asked) {
		if r.proxy != oldProxy && r.wrote != 0 && r.failure == "" {
			fmt.Println("  the first write ended", r.ended.Sub(asked).Round(time.Millisecond), "after the command began")
			break
		}
	}
	xids := s.xids(s.dsn(home))

	mended := time.Now()
	s.link.cut.Store(false)
	fmt.Println("  the old nodes follow after", s.heal())
	lost, _ := s.load.lost(s.ctx, s.dsn(far))
	last := slices.MaxFunc(lost, func(a, b request) int { return a.ended.Compare(b.ended) })
	fmt.Println("  the old home's last write ended", last.ended.Sub(mended).Round(time.Millisecond), "after the link's return")

	nodes, kept := s.Info().Nodes, keptLine.FindStringSubmatch(out)
	old := nodes[slices.IndexFunc(nodes, func(n local.NodeInfo) bool { return n.Name == before.Primary })]
	dump, _ := exec.Command(filepath.Join(*pgBin, "pg_waldump"), "--path", old.DataDir+"/pg_wal/holdfast_diverged", // it fails at the log's end
		"--timeline", kept[2], "--start", kept[1], "--rmgr", "Transaction").Output()
	listed := map[string]bool{}
	for _, commit := range regexp.MustCompile(`tx: +(\d+),.*desc: COMMIT `).FindAllStringSubmatch(string(dump), -1) {
		listed[commit[1]] = true
	}
	var known, missing int
	for _, r := range lost {
		if r.proxy != oldProxy && r.began.After(asked) {
			check(errors.New("a write of the new home is lost"))
		}
		if xid := xids[r.wrote]; xid != "" {
			if known++; !listed[xid] {
				missing++
			}
		}
	}
	fmt.Printf("  %d writes are lost; of the %d whose xids were noted, %d are not among the %d commits that pg_waldump lists after the printed position\n",
		len(lost), known, missing, len(listed))
	s.load.forget(lost)
	s.load.newest.Store(0)
	s.load.split.Store(false)
	time.Sleep(3 * time.Second)
	s.report("takeover", asked)
	out, _ = s.holdfast(far, "check") // it says what is wrong
	fmt.Println(" ", out[strings.LastIndex(out, "\n")+1:])
}

// xids says which transaction wrote each row.
func (s *stage) xids(dsn string) map[int64]string {
	conn, err := pgx.Connect(s.ctx, dsn)
	check(err)
	defer conn.Close(s.ctx)
	rows, err := conn.Query(s.ctx, "select id, xmin::text from rows")
	check(err)
	xids, id, xid := map[int64]string{}, int64(0), ""
	_, err = pgx.ForEachRow(rows, []any{&id, &xid}, func() error { xids[id] = xid; return nil })
	check(err)
	return xids
}

// forget drops the writes that a takeover has lost.
func (l *load) forget(lost []request) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.requests = slices.DeleteFunc(l.requests, func(r request) bool { return slices.Contains(lost, r) })
}
