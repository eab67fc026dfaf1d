package serverlog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
)

// linePattern finds the parts of a line's start.
type linePattern struct {
	*regexp.Regexp
	session, user, database, vxid, severity int // of its groups; zero if the prefix has none
}

const dateAndTime = `\d{4}-\d\d-\d\d \d\d:\d\d:\d\d(?:\.\d+)? [\w+:-]+`

var (
	prefixPart = regexp.MustCompile(`(?s)%(-?\d*)(.?)|[^%]+`)
	escapes    = map[string]string{
		"m": dateAndTime, "t": dateAndTime, "s": dateAndTime, "n": `\d+\.\d+`, "%": `%`, "e": `\w{5}`,
		"l": `\d+`, "x": `\d+`, "P": `\d*`, "Q": `-?\d+`, "p": `(?P<p>\d+)`, "c": `(?P<c>[\da-f]+\.[\da-f]+)`,
		"v": `(?P<v>(?:\d+/\d+)?)`, "u": `(?P<u>.*?)`, "d": `(?P<d>.*?)`, "a": `.*?`, "b": `.*?`, "i": `.*?`, "r": `.*?`, "h": `.*?`, "L": `.*?`,
	}
)

func patternOf(prefix string) (*linePattern, error) {
	pattern, open := "^", 0
	for _, m := range prefixPart.FindAllStringSubmatch(prefix, -1) {
		switch {
		case m[0] == "%u" && strings.Contains(prefix, "%u@"): // users are named by e-mail addresses, and databases are not
			pattern += `(?P<u>.*?(?:@[^@\s]*)*)`
		case m[0][0] != '%':
			pattern += regexp.QuoteMeta(m[0])
		case m[2] == "q": // processes without a session stop here
			pattern, open = pattern+"(?:", open+1
		case m[1] != "":
			pattern += " *" + escapes[m[2]] + " *"
		default:
			pattern += escapes[m[2]]
		}
	}
	re, err := regexp.Compile(pattern + strings.Repeat(")?", open) + `(?P<severity>[A-Z]+\d?):  `)
	if err != nil {
		return nil, fmt.Errorf("the log_line_prefix %q cannot be followed", prefix)
	}
	group := func(name string) int { return max(0, re.SubexpIndex(name)) }
	return &linePattern{re, cmp.Or(group("c"), group("p")), group("u"), group("d"), group("v"), group("severity")}, nil
}

// verboseCode is what log_error_verbosity = verbose puts ahead of a message.
var verboseCode = regexp.MustCompile(`^[0-9A-Z]{5}: `)

// readStderr reads the default format. There an entry's further parts follow it under prefixes of their own, and its further lines begin with a tab.
func (r *reader) readStderr(prefix string) error {
	const mostForeignAtStart, longestPrefix = 100, 1 << 10
	pattern, err := patternOf(prefix)
	if err != nil {
		return err
	}
	foreign := fmt.Errorf("it is no jsonlog or csvlog of PostgreSQL's from its first line on, nor do its lines begin with the log_line_prefix %q; "+
		"if it was written under another, give that with --prefix", prefix)
	var e entry
	var line []byte
	var part *[]byte // of e, which a further line continues
	known := false
	finish := func() (err error) {
		if max(len(e.message), len(e.detail), len(e.statement)) > LongestEntry {
			r.skipped.Long++
		} else {
			err = r.take(&e)
		}
		e = entry{message: e.message[:0], detail: e.detail[:0], statement: e.statement[:0]}
		return err
	}
	for {
		if line, _, err = r.appendLine(line[:0]); err != nil && !known {
			return foreign
		} else if errors.Is(err, io.EOF) {
			return finish()
		} else if err != nil {
			return err
		}
		if line[0] == '\t' {
			if part != nil && len(*part) <= LongestEntry {
				*part = append(*part, line[1:]...)
			}
			continue
		}
		at := pattern.FindSubmatchIndex(line[:min(len(line), longestPrefix)])
		switch part = nil; {
		case at == nil && !known && r.skipped.Foreign == mostForeignAtStart:
			return foreign
		case at == nil:
			r.skipped.Foreign++
			continue
		case pattern.session == 0:
			return fmt.Errorf("the log_line_prefix %q has neither %%p nor %%c, so its sessions cannot be told apart", prefix)
		}
		known = true
		group := func(n int) string {
			if n == 0 || at[2*n] < 0 {
				return ""
			}
			return string(line[at[2*n]:at[2*n+1]])
		}
		text := line[at[1]:]
		switch severity := group(pattern.severity); severity {
		case "DETAIL":
			part = &e.detail
		case "STATEMENT":
			part = &e.statement
		case "HINT", "CONTEXT", "QUERY", "LOCATION", "BACKTRACE":
			continue
		default:
			if err := finish(); err != nil {
				return err
			}
			e.session, e.user, e.database, e.vxid = group(pattern.session), group(pattern.user), group(pattern.database), group(pattern.vxid)
			e.severity, part, text = severity, &e.message, bytes.TrimPrefix(text, verboseCode.Find(text[:min(len(text), 7)]))
		}
		*part = append((*part)[:0], text...)
	}
}
