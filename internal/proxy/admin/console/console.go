// Package console serves a table of commands over the PostgreSQL protocol,
// simple and extended, so that psql or any driver can run them.
package console

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"holdfast/internal/shared/wire"
)

// Command is one thing that the console can do.
type Command struct {
	Name     string // its words, in upper case
	Argument string // for the help: "", "name" or "[name]"
	Help     string
	Columns  []Column // nil if it returns no rows
	// Run returns one value a column in each row. A *wire.Error is sent as it is.
	Run func(ctx context.Context, argument string) ([][]any, error)
	// After, if set, is called once the request has been answered, or its client has left.
	After func()
}

// Column describes one column of a result.
type Column struct {
	Name string
	OID  uint32
}

// statement is a Command with its argument, or something that drivers send
// unasked and that is only acknowledged.
type statement struct {
	Command
	argument string
	tag      string
}

// Drivers wrap commands in these. The console has no settings or transactions.
var acknowledged = map[string]string{
	"SET": "SET", "RESET": "RESET", "BEGIN": "BEGIN", "START": "START TRANSACTION",
	"COMMIT": "COMMIT", "END": "COMMIT", "ROLLBACK": "ROLLBACK", "DISCARD": "DISCARD ALL", "DEALLOCATE": "DEALLOCATE",
}

// driversSet matches the settings that drivers make by themselves as they connect.
var driversSet = regexp.MustCompile(`(?i)^SET (SESSION |LOCAL )?"?(application_name|bytea_output|client_encoding|client_min_messages|datestyle|extra_float_digits|intervalstyle|` +
	`search_path|standard_conforming_strings|timezone|time zone|names|transaction|characteristics|default_transaction_(isolation|read_only))\b`)

// token matches a comment, a quoted name or string, a word, or any other character.
var token = regexp.MustCompile(`--.*|(?s:/\*.*?\*/)|(?:"[^"]*")+|(?:'[^']*')+|[^\s;"']+|\S`)

// parse splits text at semicolons and finds each statement's command.
func parse(commands []Command, text string) ([]statement, error) {
	var statements []statement
	var words []string
	for _, word := range append(token.FindAllString(text, -1), ";") {
		switch {
		case strings.HasPrefix(word, "--"), strings.HasPrefix(word, "/*"):
		case word != ";":
			words = append(words, word)
		case len(words) > 0:
			s, err := find(commands, words)
			if err != nil {
				return nil, err
			}
			statements, words = append(statements, s), nil
		}
	}
	return statements, nil
}

func find(commands []Command, words []string) (statement, error) {
	verb := strings.ToUpper(words[0])
	for _, c := range commands {
		name := strings.Fields(c.Name)
		if len(words) < len(name) || !slices.EqualFunc(name, words[:len(name)], strings.EqualFold) {
			continue
		}
		switch rest := words[len(name):]; {
		case len(rest) == 0 && (c.Argument == "" || c.Argument[0] == '['):
			return statement{Command: c, tag: verb}, nil
		case len(rest) == 1 && c.Argument != "" && unquote(rest[0]) != "":
			return statement{Command: c, argument: unquote(rest[0]), tag: verb}, nil
		}
		return statement{}, Errorf(codeSyntax, "usage: %s", strings.TrimSpace(c.Name+" "+c.Argument))
	}
	if verb == "SET" && !driversSet.MatchString(strings.Join(words, " ")) {
		e := Errorf("0A000", "the console changes no setting")
		e.Hint = "Edit the configuration file, and say RELOAD."
		return statement{}, e
	}
	if tag, ok := acknowledged[verb]; ok {
		return statement{tag: tag}, nil
	}
	e := Errorf(codeSyntax, "unknown command: %.80s", strings.Join(words, " "))
	e.Hint = "This is the admin console. SHOW HELP lists its commands."
	return statement{}, e
}

// unquote keeps a bare word's case, as PgBouncer does.
func unquote(word string) string {
	quote := word[:1]
	if quote != `"` && quote != "'" {
		return word
	}
	return strings.ReplaceAll(strings.TrimSuffix(word[1:], quote), quote+quote, quote)
}

// Errorf makes an error that reaches the client with the given SQLSTATE.
func Errorf(code, format string, args ...any) *wire.Error {
	return &wire.Error{Severity: wire.SeverityError, Code: code, Message: fmt.Sprintf(format, args...)}
}
