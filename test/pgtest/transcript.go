package pgtest

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const indent = "    "

// Transcript is a text file of cases:
//
//	=== name tag...
//	# A comment.
//	a: Query select 1
//	    RowDescription ?column?:23
//	    ...
//
// Each line names a client and gives it a step or one of the commands of
// Stage.Do. The indented lines are the brief form of the replies.
type Transcript struct {
	Path  string
	Cases []*Case

	preamble []string
}

// Case is a conversation that starts from a fresh schema.
type Case struct {
	Name  string
	Tags  []string
	Steps []Step
}

// Step is one line of a Case.
type Step struct {
	Client, Text string
	Want         []string

	comments []string
}

func (s Step) String() string { return fmt.Sprintf("%s: %.300s", s.Client, s.Text) }

// Has reports whether the case carries a tag.
func (c *Case) Has(tag string) bool { return slices.Contains(c.Tags, tag) }

// Load reads every transcript in a directory.
func Load(dir string) ([]*Transcript, error) {
	paths, err := filepath.Glob(filepath.Join(dir, "*.txt"))
	if err != nil || len(paths) == 0 {
		return nil, fmt.Errorf("no transcripts in %s", dir)
	}
	var transcripts []*Transcript
	for _, path := range paths {
		transcript, err := load(path)
		if err != nil {
			return nil, err
		}
		transcripts = append(transcripts, transcript)
	}
	return transcripts, nil
}

func load(path string) (*Transcript, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	transcript := &Transcript{Path: path}
	var current *Case
	var comments []string
	for i, line := range strings.Split(string(text), "\n") {
		client, step, isStep := strings.Cut(line, ": ")
		switch {
		case line == "":
		case strings.HasPrefix(line, "=== "):
			words := strings.Fields(line)
			current = &Case{Name: words[1], Tags: words[2:]}
			transcript.Cases = append(transcript.Cases, current)
		case current == nil:
			transcript.preamble = append(transcript.preamble, line)
		case line[0] == '#':
			comments = append(comments, line)
		case strings.HasPrefix(line, indent) && len(current.Steps) > 0:
			last := &current.Steps[len(current.Steps)-1]
			last.Want = append(last.Want, line[len(indent):])
		case isStep:
			current.Steps = append(current.Steps, Step{Client: client, Text: step, comments: comments})
			comments = nil
		default:
			return nil, fmt.Errorf("%s:%d: neither a step nor a reply", path, i+1)
		}
	}
	return transcript, nil
}

// Save writes the transcript back, with the replies that its steps now want.
func (t *Transcript) Save() error {
	lines := slices.Clone(t.preamble)
	for _, c := range t.Cases {
		lines = append(lines, "", strings.Join(append([]string{"===", c.Name}, c.Tags...), " "))
		for _, step := range c.Steps {
			lines = append(append(lines, step.comments...), step.Client+": "+step.Text)
			for _, want := range step.Want {
				lines = append(lines, indent+want)
			}
		}
	}
	return os.WriteFile(t.Path, []byte(strings.Join(lines, "\n")+"\n"), 0o644)
}
