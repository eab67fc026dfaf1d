package engine

import (
	"regexp"
	"slices"
	"strings"
)

var (
	fatalLine = regexp.MustCompile(`\b(FATAL|PANIC): `)
	// bystanderLine matches what is said to a client, or by a process that is only ended along with the rest.
	bystanderLine = regexp.MustCompile(`^client: |^\t|the database system is|FATAL: +terminating`)
	detailLine    = regexp.MustCompile(`\b(DETAIL|HINT|CONTEXT): `)
)

// lastLines returns the end of a program's output. A server says several lines more after the error that ends it, so that is put ahead.
func lastLines(output []byte) string {
	lines := strings.Split(strings.TrimSpace(string(output)), "\n")
	tail := max(0, len(lines)-4)
	for i, line := range slices.Backward(lines) {
		if fatalLine.MatchString(line) && !bystanderLine.MatchString(line) {
			end := min(i+1, tail)
			for end < tail && detailLine.MatchString(lines[end]) {
				end++
			}
			return strings.Join(slices.Concat(lines[min(i, tail):end], lines[tail:]), "; ")
		}
	}
	return strings.Join(lines[tail:], "; ")
}
