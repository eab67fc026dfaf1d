package assess

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"unicode"
)

const others = "(others)"

// Kind is a way in which a transaction stands out.
type Kind int

// The kinds.
const (
	NotReplayed Kind = iota // whatever others do
	Contended               // it is replayed unless another has changed the rows that its writes read
	Pins
	Unknown // it then counts as nothing else
	kinds
)

var (
	kindNames = [kinds]string{"not_replayed", "contended", "pins", "unknown"}
	headings  = [kinds]string{"Would not be replayed", "Would be replayed unless another transaction changed their rows", "Would pin a backend", "Cannot be judged"}
)

// MarshalText gives the name of its field of Counts.
func (k Kind) MarshalText() ([]byte, error) { return []byte(kindNames[k]), nil }

// Counts is of transactions.
type Counts struct {
	Transactions int `json:"transactions"`
	OnReplicas   int `json:"on_replicas"`
	NotReplayed  int `json:"not_replayed"`
	Contended    int `json:"contended"`
	Pins         int `json:"pins"`
	Unknown      int `json:"unknown"`

	// These are of statements: all that take a snapshot, and those of them within a block that a replica could answer.
	Queries    int `json:"queries"`
	BlockReads int `json:"block_reads"`
}

func (c *Counts) of(kind Kind) *int {
	return [kinds]*int{&c.NotReplayed, &c.Contended, &c.Pins, &c.Unknown}[kind]
}

func (c *Counts) add(more Counts) {
	c.Transactions, c.OnReplicas = c.Transactions+more.Transactions, c.OnReplicas+more.OnReplicas
	c.Queries, c.BlockReads = c.Queries+more.Queries, c.BlockReads+more.BlockReads
	for kind := range kinds {
		*c.of(kind) += *more.of(kind)
	}
}

// Fault is a shape of statement, and the transactions in which it was the first of its kind.
type Fault struct {
	Kind         Kind   `json:"kind"`
	Reason       string `json:"reason"`
	Database     string `json:"database"`
	Statement    string `json:"statement,omitempty"`
	Transactions int    `json:"transactions"`
	Why          string `json:"why"`
	Remedy       string `json:"remedy"`
}

// Finding is something about the server.
type Finding struct {
	What   string   `json:"what"`
	Names  []string `json:"names,omitempty"`
	Remedy string   `json:"remedy"`
}

// Report is an assessment's result. It has no value from a statement or a table.
type Report struct {
	Release   string            `json:"release"`
	Obstacles []Finding         `json:"obstacles,omitempty"`
	Notes     []Finding         `json:"notes,omitempty"`
	Total     Counts            `json:"total"`
	Databases map[string]Counts `json:"databases"`
	Faults    []Fault           `json:"faults,omitempty"`
}

// Print writes it for a reader, with that many statements of each kind.
func (r *Report) Print(out io.Writer, statements int) error {
	var b strings.Builder
	fmt.Fprintf(&b, "PostgreSQL %s\n", printable(r.Release))
	if len(r.Obstacles) == 0 {
		b.WriteString("\nNothing was found that would stop an adoption.\n")
	}
	printFindings(&b, "Would stop an adoption", r.Obstacles)
	printFindings(&b, "To know beforehand", r.Notes)
	if r.Total.Transactions > 0 {
		r.printShares(&b)
		for kind := range kinds {
			r.printFaults(&b, kind, statements)
		}
		b.WriteString("\nA log does not show replies, or what sessions would do to each other in a failover.\nSo a replay can still differ, and get 40001.\n")
	}
	_, err := io.WriteString(out, b.String())
	return err
}

func printFindings(b *strings.Builder, heading string, findings []Finding) {
	if len(findings) > 0 {
		fmt.Fprintf(b, "\n%s\n", heading)
	}
	for _, f := range findings {
		fmt.Fprintf(b, "  %s\n", printable(f.What))
		for _, name := range f.Names {
			fmt.Fprintf(b, "      %s\n", printable(name))
		}
		fmt.Fprintf(b, "    %s\n", f.Remedy)
	}
}

func (r *Report) printShares(b *strings.Builder) {
	w := tabwriter.NewWriter(b, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "\nDATABASE\tTRANSACTIONS\tON REPLICAS\tNOT REPLAYED\tCONTENDED\tPIN\tUNKNOWN")
	row := func(name string, c Counts) {
		fmt.Fprintf(w, "%s\t%d", printable(name), c.Transactions)
		for _, n := range []int{c.OnReplicas, c.NotReplayed, c.Contended, c.Pins, c.Unknown} {
			fmt.Fprintf(w, "\t%s", share(n, c.Transactions))
		}
		fmt.Fprintln(w)
	}
	for _, name := range slices.Sorted(maps.Keys(r.Databases)) {
		row(name, r.Databases[name])
	}
	if len(r.Databases) > 1 {
		row("(all)", r.Total)
	}
	_ = w.Flush() // to memory
	if all := r.Total; all.BlockReads > 0 {
		fmt.Fprintf(b, "\nUnder load, replicas could also answer up to %d reads within transaction blocks, which is %s of all queries.\n", all.BlockReads, share(all.BlockReads, all.Queries))
	}
}

func share(n, of int) string {
	if n > 0 && n*1000 < of {
		return "<0.1%"
	}
	return fmt.Sprintf("%.1f%%", 100*float64(n)/float64(max(of, 1)))
}

// printFaults lists the most frequent statements, under their reasons.
func (r *Report) printFaults(b *strings.Builder, kind Kind, most int) {
	all := slices.DeleteFunc(slices.Clone(r.Faults), func(f Fault) bool { return f.Kind != kind })
	if len(all) == 0 {
		return
	}
	fmt.Fprintf(b, "\n%s\n", headings[kind])
	shown, done := all[:min(len(all), most)], map[string]bool{}
	for _, first := range shown {
		if done[first.Reason] {
			continue
		}
		done[first.Reason] = true
		fmt.Fprintf(b, "  Because %s\n", first.Why)
		for _, f := range shown {
			if f.Reason == first.Reason {
				fmt.Fprintf(b, "    %7d  %s\n", f.Transactions, printable(strings.TrimSuffix(f.Database+": "+f.Statement, ": ")))
			}
		}
		fmt.Fprintf(b, "    %s\n", first.Remedy)
	}
	if more := len(all) - len(shown); more > 0 {
		fmt.Fprintf(b, "  And %d rarer statements, which --statements or --json lists.\n", more)
	}
}

// printable keeps a name from steering the terminal.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return unicode.ReplacementChar
	}, text)
}
