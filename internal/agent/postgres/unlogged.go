package postgres

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
)

// checkUnlogged refuses a database that would lose something when it starts as a standby,
// since PostgreSQL then puts each unlogged relation's init file in the place of its data.
func (s *Server) checkUnlogged() error {
	for _, pattern := range []string{"base/*/*_init", "pg_tblspc/*/PG_*/*/*_init"} {
		inits, _ := filepath.Glob(s.dataPath(pattern)) // fails only on a bad pattern
		for _, init := range inits {
			path := strings.TrimSuffix(init, "_init")
			if used, err := isUsed(path, init); err != nil {
				return err
			} else if used {
				return fmt.Errorf("the unlogged table or sequence in %s would be emptied, now and at every failover; "+
					"start PostgreSQL yourself, make it LOGGED or TRUNCATE it with RESTART IDENTITY, and stop PostgreSQL again", path)
			}
		}
	}
	return nil
}

// isUsed is true of a table that has a page, and of a sequence that has moved. An index only follows its table.
func isUsed(path, init string) (bool, error) {
	const sequenceMagic, magicFromEnd, stateSize = 0x1717, 8, 24
	first, err := firstPage(path)
	if err != nil {
		return false, err
	}
	empty, err := firstPage(init)
	if len(empty) < magicFromEnd+stateSize || len(first) != len(empty) {
		return len(empty) == 0 && len(first) > 0, err
	}
	end := len(empty) - magicFromEnd
	return binary.NativeEndian.Uint32(empty[end:]) == sequenceMagic && !bytes.Equal(first[end-stateSize:end], empty[end-stateSize:end]), err
}

func firstPage(path string) ([]byte, error) {
	const largestPage = 32 << 10
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, largestPage))
}
