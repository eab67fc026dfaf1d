package serverlog

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"io"
	"regexp"
)

func (r *reader) readJSON() (err error) {
	var line []byte
	for {
		if line, _, err = r.appendLine(line[:0]); err != nil {
			return endOf(err)
		} else if len(line) > LongestEntry {
			r.skipped.Long++
			continue
		}
		var e struct {
			User, DBName, VXID         string
			Message, Detail, Statement string
			Session                    string `json:"session_id"`
			Severity                   string `json:"error_severity"`
		}
		if json.Unmarshal(line, &e) != nil || e.Severity == "" {
			return r.notAnEntry("jsonlog")
		}
		if err := r.take(&entry{e.Session, e.User, e.DBName, e.VXID, e.Severity, []byte(e.Message), []byte(e.Detail), []byte(e.Statement)}); err != nil {
			return err
		}
	}
}

// csvStart is the time, user, database and PID with which each entry of a csvlog begins.
var csvStart = regexp.MustCompile(`^\d{4}-\d\d-\d\d \d\d:\d\d:\d\d\.\d{3} [^ ,]+,("[^\n]*")?,("[^\n]*")?,\d+,`)

// The columns of a csvlog. Releases add theirs at the end.
const csvUser, csvDatabase, csvSession, csvVXID, csvSeverity, csvMessage, csvDetail, csvStatement = 1, 2, 5, 9, 11, 13, 14, 19

// readCSV finds each entry's end by itself, since package csv would hold one of any size.
func (r *reader) readCSV() (err error) {
	var record []byte
	var one bytes.Reader
	fields := csv.NewReader(&one)
	fields.ReuseRecord, fields.FieldsPerRecord = true, -1
	for {
		record = record[:0]
		first := r.lines + 1
		for all, quotes := 0, 0; len(record) == 0 || all%2 == 1; all += quotes {
			if record, quotes, err = r.appendLine(record); errors.Is(err, io.EOF) && len(record) > 0 {
				return cutAt(first)
			} else if err != nil {
				return endOf(err)
			}
		}
		if len(record) > LongestEntry {
			r.skipped.Long++
			continue
		}
		one.Reset(record)
		f, err := fields.Read()
		if err != nil || len(f) <= csvStatement {
			return r.notAnEntry("csvlog")
		}
		if err := r.take(&entry{f[csvSession], f[csvUser], f[csvDatabase], f[csvVXID], f[csvSeverity], []byte(f[csvMessage]), []byte(f[csvDetail]), []byte(f[csvStatement])}); err != nil {
			return err
		}
	}
}
