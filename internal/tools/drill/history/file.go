package history

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
)

// formatVersion is the version of the file that Save writes.
const formatVersion = 1

// Save writes the record to a file, so that it can be judged again later.
func (r *Record) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	out := bufio.NewWriter(file)
	enc := gob.NewEncoder(out)
	return errors.Join(enc.Encode(formatVersion), enc.Encode(r), out.Flush(), file.Close())
}

// Load reads a file written by Save.
func Load(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	dec := gob.NewDecoder(bufio.NewReader(file))
	var version int
	if err := dec.Decode(&version); err != nil {
		return nil, fmt.Errorf("%s is not a drill record: %w", path, err)
	}
	if version != formatVersion {
		return nil, fmt.Errorf("%s has record format %d; this program reads format %d", path, version, formatVersion)
	}
	record := new(Record)
	if err := dec.Decode(record); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return record, nil
}
