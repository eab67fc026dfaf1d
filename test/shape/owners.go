package main

import (
	"fmt"
	"log"
	"maps"
	"os"
	"slices"
	"strings"
)

// readOwners returns each file's owner, from lines of the form "owner: file file".
func readOwners(path string) map[string]string {
	text, err := os.ReadFile(path)
	if err != nil {
		log.Fatal(err)
	}
	owners := map[string]string{}
	for line := range strings.Lines(string(text)) {
		if owner, files, ok := strings.Cut(line, ":"); ok && line[0] != '#' {
			for file := range strings.FieldsSeq(files) {
				if owners[file] != "" {
					log.Fatalf("%s.go has two owners", file)
				}
				owners[file] = owner
			}
		}
	}
	return owners
}

// printShared lists the fields that the files of several owners write, and counts them.
func (p *pkg) printShared(owners map[string]string) int {
	files, lines := map[string]int{}, map[string]int{}
	for file, n := range p.lines {
		if owners[file] == "" {
			log.Fatalf("%s.go has no owner: add it to the list", file)
		}
		files[owners[file]]++
		lines[owners[file]] += n
	}
	var shared []string
	for field, writers := range p.writers {
		byOwner := map[string]set{}
		for file := range writers {
			add(byOwner, owners[file], file)
		}
		if len(byOwner) < 2 {
			continue
		}
		line := p.home(field) + ".go:" + field.Name()
		for _, owner := range sortedBy(byOwner, func(o string) (int, string) { return len(byOwner[o]), o }) {
			line += fmt.Sprintf("\t%s: %s", owner, byOwner[owner])
		}
		shared = append(shared, line)
	}
	slices.Sort(shared)
	fmt.Println(strings.Join(shared, "\n"))
	for _, owner := range slices.Sorted(maps.Keys(files)) {
		fmt.Printf("%s: %d files, %d lines\n", owner, files[owner], lines[owner])
	}
	fmt.Printf("%d of %d written fields have several owners\n", len(shared), len(p.writers))
	return len(shared)
}
