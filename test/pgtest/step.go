// Package pgtest drives a PostgreSQL server, or anything that stands in for
// one, message by message.
//
// A step is one line of messages, sent together and separated by " | ":
//
//	Query SQL
//	Parse NAME [(OID,...)] SQL         "-" names the unnamed statement or portal
//	Bind PORTAL STATEMENT VALUE...     NULL, 0xHEX for binary, 'two words', and "=>binary" for results
//	Describe S|P NAME, Close S|P NAME
//	Execute PORTAL [ROWS]
//	Sync, Flush, Terminate
//	CopyData TEXT, CopyDone, CopyFail TEXT
//	FunctionCall OID VALUE...
//	Raw TEXT                           bytes as they are
//	Run SQL [<- VALUE...]              Parse, Bind, Describe and Execute, all unnamed
//	Call STATEMENT VALUE...            Bind and Execute of the unnamed portal
//	until [COUNT] TYPE                 where the replies end; "nothing" does not wait
//
// Without "until", a step ends with one ReadyForQuery for each Query, Sync and
// FunctionCall. Anywhere in a message, <0a> is a byte and <3*text> a repetition.
package pgtest

import (
	"encoding/hex"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
)

// request is a parsed step.
type request struct {
	data  []byte
	until string // the type of reply that ends the step
	count int    // how many of them
}

var (
	repetition = regexp.MustCompile(`<(\d+)\*((?:<[0-9a-f]{2}>|[^>])*)>`)
	hexByte    = regexp.MustCompile(`<[0-9a-f]{2}>`)
	typeList   = regexp.MustCompile(`^\(([\d,]+)\) `)
	word       = regexp.MustCompile(`'[^']*'|\S+`)
)

func expand(text string) string {
	text = repetition.ReplaceAllStringFunc(text, func(match string) string {
		parts := repetition.FindStringSubmatch(match)
		return strings.Repeat(parts[2], number(parts[1]))
	})
	return hexByte.ReplaceAllStringFunc(text, func(match string) string { return string(unhex(match[1:3])) })
}

// number and unhex panic on a malformed step, which is a mistake in a test.
func number(text string) int {
	n, err := strconv.Atoi(text)
	if err != nil {
		panic(err)
	}
	return n
}

func unhex(text string) []byte {
	data, err := hex.DecodeString(text)
	if err != nil {
		panic(err)
	}
	return data
}

func parseStep(step string) (request, error) {
	req := request{until: "ReadyForQuery"}
	for part := range strings.SplitSeq(step, " | ") {
		verb, rest, _ := strings.Cut(part, " ")
		switch verb {
		case "until":
			req.until, req.count = rest, 1
			if count, kind, ok := strings.Cut(rest, " "); ok {
				req.until, req.count = kind, number(count)
			} else if rest == "nothing" {
				req.count = 0
			}
			continue
		case "Raw":
			req.data = append(req.data, expand(rest)...)
			continue
		case "Query", "Sync", "FunctionCall":
			req.count++
		}
		messages := buildMessages(verb, expand(rest))
		if messages == nil {
			return req, fmt.Errorf("unknown message %q", verb)
		}
		for _, message := range messages {
			var err error
			if req.data, err = message.Encode(req.data); err != nil {
				return req, err
			}
		}
	}
	return req, nil
}

func buildMessages(verb, rest string) []pgproto3.FrontendMessage {
	switch verb {
	case "Run":
		sql, values, _ := strings.Cut(rest, " <- ")
		return []pgproto3.FrontendMessage{
			parse("", sql), bind("", "", values), &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{},
		}
	case "Call":
		statement, values := cutName(rest)
		return []pgproto3.FrontendMessage{bind("", statement, values), &pgproto3.Execute{}}
	}
	if message := buildMessage(verb, rest); message != nil {
		return []pgproto3.FrontendMessage{message}
	}
	return nil
}

func buildMessage(verb, text string) pgproto3.FrontendMessage {
	first, rest := cutName(text)
	second, values := cutName(rest)
	switch verb {
	case "Query":
		return &pgproto3.Query{String: text}
	case "Parse":
		return parse(first, rest)
	case "Bind":
		return bind(first, second, values)
	case "Describe":
		return &pgproto3.Describe{ObjectType: first[0], Name: second}
	case "Close":
		return &pgproto3.Close{ObjectType: first[0], Name: second}
	case "Execute":
		return &pgproto3.Execute{Portal: first, MaxRows: uint32(number("0" + rest))}
	case "Sync":
		return &pgproto3.Sync{}
	case "Flush":
		return &pgproto3.Flush{}
	case "Terminate":
		return &pgproto3.Terminate{}
	case "CopyData":
		return &pgproto3.CopyData{Data: []byte(text)}
	case "CopyDone":
		return &pgproto3.CopyDone{}
	case "CopyFail":
		return &pgproto3.CopyFail{Message: text}
	case "FunctionCall":
		call := &pgproto3.FunctionCall{Function: uint32(number(first))}
		arguments := bind("", "", rest)
		call.Arguments = arguments.Parameters
		for _, format := range arguments.ParameterFormatCodes {
			call.ArgFormatCodes = append(call.ArgFormatCodes, uint16(format))
		}
		return call
	}
	return nil
}

func cutName(text string) (name, rest string) {
	name, rest, _ = strings.Cut(text, " ")
	if name == "-" {
		name = ""
	}
	return name, rest
}

func parse(name, sql string) *pgproto3.Parse {
	message := &pgproto3.Parse{Name: name, Query: sql}
	if match := typeList.FindStringSubmatch(sql); match != nil {
		message.Query = sql[len(match[0]):]
		for oid := range strings.SplitSeq(match[1], ",") {
			message.ParameterOIDs = append(message.ParameterOIDs, uint32(number(oid)))
		}
	}
	return message
}

func bind(portal, statement, values string) *pgproto3.Bind {
	message := &pgproto3.Bind{DestinationPortal: portal, PreparedStatement: statement}
	for _, text := range word.FindAllString(values, -1) {
		value, format := []byte(strings.Trim(text, "'")), int16(pgproto3.TextFormat)
		switch {
		case text == "=>binary":
			message.ResultFormatCodes = []int16{pgproto3.BinaryFormat}
			continue
		case text == "NULL":
			value = nil
		case strings.HasPrefix(text, "0x"):
			value, format = unhex(text[2:]), pgproto3.BinaryFormat
		}
		message.Parameters = append(message.Parameters, value)
		message.ParameterFormatCodes = append(message.ParameterFormatCodes, format)
	}
	return message
}
