// Package serve answers the benchmark's requests, one a line.
package serve

import (
	"bufio"
	"fmt"
	"os"
	"strings"
)

// Lines gives the words of each line of standard input to answer, and prints the result.
func Lines(answer func(words []string) ([]any, error)) {
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		if seen, err := answer(strings.Fields(input.Text())); err != nil {
			fmt.Printf("error %q\n", err)
		} else {
			fmt.Println(append([]any{"ok"}, seen...)...)
		}
	}
}
