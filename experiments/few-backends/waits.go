//go:build ignore

// Waits prints a drill's record: when each operation was due and done, its slowest statement, whether it writes, and its error.
package main

import (
	"bufio"
	"cmp"
	"fmt"
	"log"
	"os"

	"holdfast/internal/tools/drill/history"
)

func main() {
	r, err := history.Load(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	out := bufio.NewWriter(os.Stdout)
	defer out.Flush()
	for _, op := range r.Ops {
		fmt.Fprintln(out, op.Due.Seconds(), op.Done.Seconds(), op.Slowest.Seconds(), op.Kind.Writes(), cmp.Or(r.Failures[op.ID].Code, "-"))
	}
}
