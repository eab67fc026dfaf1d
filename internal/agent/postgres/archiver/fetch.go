package archiver

import (
	"context"
	"fmt"
	"slices"

	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/cluster"
)

// File is a segment of the log, or a history file, which has no positions.
type File struct {
	Name       string
	Start, End cluster.LSN
}

// Peer is another server, which may have files that this one lacks.
type Peer struct {
	pgnode.Session
	Position string   // SQL for the end of the log that it can be trusted with
	Dirs     []string // where it keeps them
}

const (
	listQuery = `select array(select pg_ls_dir('%s', true, false))`
	// readQuery looks at the position first, since a segment is there before it is complete.
	readQuery = `select case when %s >= '%s' then pg_read_binary_file('%s', 0, (pg_stat_file('%[3]s', true)).size, true) end`
	// A segment that has lost its name while it was read may have been written to again.
	keptQuery = `select size is not null from pg_stat_file('%s', true)`
)

// Fetch stores each of the wanted files that the peer has whole, and returns the rest. It closes the session.
func (p *Peer) Fetch(ctx context.Context, wanted []File, store func(name string, content []byte) error) []File {
	defer p.Close()
	for _, dir := range p.Dirs {
		var names []string
		if len(wanted) == 0 || p.ask(ctx, fmt.Sprintf(listQuery, dir), &names) != nil {
			break
		}
		slices.Sort(names)
		var missing []File
		for i, file := range wanted {
			var content []byte
			if _, has := slices.BinarySearch(names, file.Name); has {
				var err error
				if content, err = p.read(ctx, dir+"/"+file.Name, file.End); err != nil {
					return append(missing, wanted[i:]...)
				}
			}
			if len(content) < max(1, int(file.End-file.Start)) || store(file.Name, content) != nil {
				missing = append(missing, file)
			}
		}
		wanted = missing
	}
	return wanted
}

// read returns nothing if the file is gone or not complete.
func (p *Peer) read(ctx context.Context, path string, end cluster.LSN) (content []byte, err error) {
	if err := p.ask(ctx, fmt.Sprintf(readQuery, p.Position, end, path), &content); err != nil {
		return nil, err
	}
	var kept bool
	if err := p.ask(ctx, fmt.Sprintf(keptQuery, path), &kept); !kept {
		return nil, err
	}
	return content, nil
}

func (p *Peer) ask(ctx context.Context, sql string, into any) error {
	ctx, cancel := context.WithTimeout(ctx, pgnode.Patience)
	defer cancel()
	return p.Row(ctx, sql, into)
}
