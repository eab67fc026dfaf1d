package replays

import (
	_ "embed"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

//go:embed grammar.txt
var grammarText string

var (
	grammar     = parseGrammar(grammarText)
	heading     = regexp.MustCompile(`^((?:@\w+ )*)(?:(\d+)\* )?(.*)$`)
	nonterminal = regexp.MustCompile(`\{\w+\}`)
	constant    = regexp.MustCompile(`«(.*?):(\w+)»`)
)

// themes are families of alternatives, each of which is matched as "rule: text".
// A program favours a few, so that their forms meet more often than by chance.
var themes = map[string]*regexp.Regexp{
	"sets":       regexp.MustCompile(`^(values|selected|clashing|outer|overv|read): .*(\{set\}|generate_series|unnest)|^write: \{insert\}`),
	"row limits": regexp.MustCompile(`^(request|inblock): Parse - .*Execute \S+ (1|\{limit\})|^limit: 1`),
	"upserts":    regexp.MustCompile(`^insert: .*\{upsert\}|^write: \{insert\}`),
	"subqueries": regexp.MustCompile(`^(int|id|uuid|time|where|assignment|upsert): .*(\(select|\{int\})|^values: .*\{int\}|^update: .* from `),
	"CTEs":       regexp.MustCompile(`^statement: with `),
	"windows":    regexp.MustCompile(`^insert: .*\{selected\}|^(selected|outer|int): .*(\{window\}|\{aggregate\}| over \(|_agg\()`),
	"currval":    regexp.MustCompile(`^(id|sequel|epilogue|after): .*(currval|lastval)|^(values|selected|freshassignment|fresh): .*\{id\}`),
	"clocks":     regexp.MustCompile(`^(values|selected|freshassignment|fresh|before|madedefault): .*\{(time|clock)\}|^(shown|generated): (at|made)$|^clock: (clock|statement)`),
	"shapes":     regexp.MustCompile(`^shown: \{wrapped\}|^returning: returning (t|old)`),
	"updates":    regexp.MustCompile(`^write: \{(update|delete)\}|^where: \{cond\}|^read: .*\{strength\}`),
	"reading":    regexp.MustCompile(`^returning: \{nothing\}|^body: .*\{back\}`),
	"escapes":    regexp.MustCompile(`^insert: .*\{values\}|^(values|assignment): .*\{(string|text)\}|^string: .*(\{letter\}|E'|U&)`),
	"triggers":   regexp.MustCompile(`^trigger: .*\{before\}`),
}

// deepest is the depth from which a derivation takes each rule's first alternative.
const deepest = 12

type alternative struct {
	marks []string
	text  string
}

// parseGrammar lists each alternative as often as its weight says.
func parseGrammar(text string) map[string][]alternative {
	rules, name := map[string][]alternative{}, ""
	for line := range strings.SplitSeq(text, "\n") {
		if body, indented := strings.CutPrefix(line, "\t"); indented {
			parts := heading.FindStringSubmatch(body)
			weight, _ := strconv.Atoi(parts[2]) // none means 1
			rules[name] = append(rules[name], slices.Repeat([]alternative{{strings.Fields(parts[1]), parts[3]}}, max(weight, 1))...)
		} else if line != "" && !strings.HasPrefix(line, "//") {
			name = strings.TrimSuffix(line, ":")
		}
	}
	return rules
}

// deriver draws text from the grammar.
type deriver struct {
	*rand.Rand
	barred        []string // marks that may not be drawn
	target, other string
	letter        string // outside ASCII, in the client's encoding
	themes        []string
	keys, names   int
	plainness     int // the percentage of rules that keep to their first alternative
	plain         map[string]bool
}

func pick[V any](r *rand.Rand, from ...V) V { return from[r.IntN(len(from))] }

// aim chooses the table that is written. Most statements go to one, so that they meet each other's rows.
func (d *deriver) aim() {
	if d.target, d.other = "a#", "b#"; d.IntN(4) == 0 {
		d.target, d.other = d.other, d.target
	}
}

func (d *deriver) derive(rule string, depth int) string {
	if grammar[rule] == nil {
		panic("the grammar has no rule " + rule)
	}
	if rule == "statement" {
		defer func(target, other string) { d.target, d.other = target, other }(d.target, d.other)
		d.aim()
	}
	chosen := d.choose(rule, depth)
	d.names++
	name := fmt.Sprint("x", d.names)
	return nonterminal.ReplaceAllStringFunc(chosen.text, func(symbol string) string {
		switch symbol = strings.Trim(symbol, "{}"); symbol {
		case "nothing":
			return ""
		case "T":
			return d.target
		case "O":
			return d.other
		case "name":
			return name
		case "letter":
			return d.letter
		case "new":
			d.keys++
			fallthrough
		case "old":
			return fmt.Sprint(d.keys * 1000)
		}
		return d.derive(symbol, depth+1)
	})
}

func (d *deriver) choose(rule string, depth int) alternative {
	if _, decided := d.plain[rule]; !decided {
		d.plain[rule] = d.IntN(100) < d.plainness
	}
	var allowed, favoured []alternative
	for _, a := range grammar[rule] {
		if slices.ContainsFunc(a.marks, func(mark string) bool { return slices.Contains(d.barred, mark) }) {
			continue
		}
		allowed = append(allowed, a)
		if slices.ContainsFunc(d.themes, func(theme string) bool { return themes[theme].MatchString(rule + ": " + a.text) }) {
			favoured = append(favoured, a)
		}
	}
	switch {
	case depth >= deepest:
		return allowed[0]
	case len(favoured) > 0 && d.IntN(10) < 8:
		return pick(d.Rand, favoured...)
	case d.plain[rule]:
		return allowed[0]
	}
	return pick(d.Rand, allowed...)
}

func (d *deriver) favours(theme string) bool { return slices.Contains(d.themes, theme) }

// steps derives a rule, and makes each of its constants a literal or a parameter.
func (d *deriver) steps(rule string) []string {
	var values []string // of the last Parse
	steps := strings.Split(d.derive(rule, 0), " ;; ")
	for i, step := range steps {
		messages := strings.Split(step, " | ")
		for j, message := range messages {
			verb, _, _ := strings.Cut(strings.TrimPrefix(message, "SEVERAL "), " ")
			binds := verb == "Parse" || verb == "Run" && d.IntN(4) > 0
			if verb == "Parse" || verb == "Run" {
				values = nil
			}
			message = constant.ReplaceAllStringFunc(message, func(match string) string {
				parts := constant.FindStringSubmatch(match)
				if binds {
					values = append(values, parts[1])
					return fmt.Sprintf("$%d::%s", len(values), parts[2])
				} else if parts[2] == "int" {
					return parts[1]
				}
				return parts[1] + "::" + parts[2]
			})
			if sql, format, _ := strings.Cut(message, " <- "); verb == "Run" && len(values) > 0 {
				message = sql + " <- " + strings.Join(values, " ") + " " + format
			} else if verb == "Bind" {
				message += " " + strings.Join(values, " ")
			}
			messages[j] = strings.TrimSpace(message)
		}
		steps[i] = strings.Join(messages, " | ")
	}
	return steps
}
