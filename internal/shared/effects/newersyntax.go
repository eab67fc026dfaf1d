package effects

import (
	"errors"
	"regexp"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/pganalyze/pg_query_go/v6/parser"
)

// grammarVersion is the PostgreSQL version whose grammar the parser has.
const grammarVersion = 17

// newerSyntax has each production that PostgreSQL 18 has added to that, and older syntax with the same effects.
//
// Its new keywords are all unreserved, so only the grammar can tell them from names. A rule therefore applies just where the
// parser has stopped. Its pattern works on canonical text, and has ‸ in that place.
var newerSyntax = []newerRule{
	newer(``, `returning ‸with \( (?:(?:old|new) as NAME (?:, )?)+\) `, "returning "),
	newer(``, `‸without overlaps \) `, ") "),
	newer(``, `, period ‸(NAME) \) `, ", $1 ) "),
	newer(``, `(?:not )?‸enforced `, ""),
	newer(``, `‸(?:no )?inherit `, ""),
	newer(``, `(\( |, |add |constraint NAME )‸not null (NAME) `, "${1}check ( $2 is not null ) "),
	newer(``, `on ‸large objects `, "on tables "),
	newer(`^(?:vacuum|analy[sz]e) `, `‸(?:only (?:\( (NAME (?:\. NAME )*)\) )?|\* )`, "$1"),
	newer(` generated always as \( `, `\) ‸(?:virtual )?`, ") stored "),
}

type newerRule struct {
	statement, pattern *regexp.Regexp
	older              string
}

// stopped marks where the parser has. No canonical text has it.
const stopped = "\x00"

const anyName = `(?:(?:"[^"]*")+|[^ "]+)`

func newer(statement, pattern, older string) newerRule {
	pattern = strings.NewReplacer("‸", stopped, "NAME", anyName).Replace(pattern)
	return newerRule{regexp.MustCompile(statement), regexp.MustCompile(pattern), older}
}

// parseAsOlder returns the tree of a canonical text that the parser has refused, or nil if that was not just for newer syntax.
func parseAsOlder(text string, refusal error) (tree *pg.Node) {
	const mostParsed = 32 << 20 // bytes, since each use takes another pass
	for parsed := 0; refusal != nil && parsed < mostParsed; parsed += len(text) {
		before := acceptedPart(text, refusal)
		if text = olderSyntax(before, text[len(before):]); text == "" {
			return nil
		}
		tree, refusal = parseOne(text)
	}
	return tree
}

// unplaced is what the parser refuses without saying where.
var unplaced = regexp.MustCompile(`(?s)^(alter .*? alter constraint ` + anyName + ` )no inherit `)

// acceptedPart returns the text up to where the parser has stopped.
func acceptedPart(text string, refusal error) string {
	if at, is := errors.AsType[*parser.Error](refusal); is && at.Cursorpos > 0 {
		return string([]rune(text + " ")[:at.Cursorpos-1])
	} else if found := unplaced.FindStringSubmatch(text); found != nil {
		return found[1]
	}
	return ""
}

// olderSyntax replaces what the parser has stopped at, or returns nothing.
func olderSyntax(before, rest string) string {
	const reach = 512 // of a pattern, in bytes either way
	if strings.HasPrefix(rest, "stored ") {
		return "" // a rule has put that there in vain
	}
	from, to := max(0, len(before)-reach), min(len(rest), reach)
	around := before[from:] + stopped + rest[:to]
	for _, rule := range newerSyntax {
		if rule.pattern.MatchString(around) && rule.statement.MatchString(before) {
			return before[:from] + rule.pattern.ReplaceAllString(around, rule.older) + rest[to:]
		}
	}
	return ""
}
