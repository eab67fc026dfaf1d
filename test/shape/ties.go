package main

import (
	"fmt"
	"go/types"
	"log"
	"maps"
	"math"
	"slices"
	"strings"
)

// largestCycle returns the largest set of functions that all reach one another.
func (p *pkg) largestCycle() (largest []string) {
	reach := map[*types.Func]map[*types.Func]bool{}
	for start := range p.functions {
		seen := map[*types.Func]bool{}
		for todo := []*types.Func{start}; len(todo) > 0; todo = todo[1:] {
			for callee := range p.functions[todo[0]].callees {
				if !seen[callee] && p.functions[callee] != nil {
					seen[callee] = true
					todo = append(todo, callee)
				}
			}
		}
		reach[start] = seen
	}
	for f, seen := range reach {
		var cycle []string
		for g := range seen {
			if reach[g][f] {
				cycle = append(cycle, p.functions[g].file+".go:"+p.functions[g].name)
			}
		}
		if len(cycle) > len(largest) {
			largest = cycle
		}
	}
	slices.Sort(largest)
	return largest
}

// printClusters joins the two most alike groups of files until none are alike.
// Two files are the more alike, the rarer the fields and functions that both use.
func (p *pkg) printClusters() {
	const alike, maxLines = 0.012, 3000
	files := slices.Sorted(maps.Keys(p.lines))
	weight, shared := map[string]float64{}, map[[2]string]float64{}
	for _, users := range p.users {
		w := 1 / float64(len(users))
		for a := range users {
			weight[a] += w
			for b := range users {
				shared[[2]string{a, b}] += w
			}
		}
	}
	likeness := func(x, y []string) (sum float64) {
		for _, a := range x {
			for _, b := range y {
				sum += shared[[2]string{a, b}] / math.Sqrt((weight[a]+1)*(weight[b]+1))
			}
		}
		return sum / float64(len(x)*len(y))
	}
	size := func(group []string) (lines int) {
		for _, file := range group {
			lines += p.lines[file]
		}
		return lines
	}
	var groups [][]string
	for _, file := range files {
		groups = append(groups, []string{file})
	}
	for {
		best, x, y := alike, -1, -1
		for i := range groups {
			for j := range i {
				if l := likeness(groups[i], groups[j]); l > best && size(groups[i])+size(groups[j]) <= maxLines {
					best, x, y = l, i, j
				}
			}
		}
		if x < 0 {
			break
		}
		groups[y] = append(groups[y], groups[x]...)
		groups = slices.Delete(groups, x, x+1)
	}
	slices.SortStableFunc(groups, func(a, b []string) int { return size(b) - size(a) })
	for _, group := range groups {
		slices.Sort(group)
		fmt.Printf("%5d lines: %s\n", size(group), strings.Join(group, " "))
	}
}

// printCut lists what would have to cross the border if some files became a package.
func (p *pkg) printCut(files []string) {
	inside, lines := set{}, 0
	for _, file := range files {
		if p.lines[file] == 0 {
			log.Fatalf("%s has no file %s.go", p.name, file)
		}
		inside[file], lines = true, lines+p.lines[file]
	}
	anyAcross := func(users set, from bool) bool {
		for file := range users {
			if inside[file] != from {
				return true
			}
		}
		return false
	}
	found := map[string][]string{}
	for object, users := range p.users {
		ours := inside[p.home(object)]
		_, isFunc := object.(*types.Func)
		kind := map[bool]string{true: "offers", false: "needs"}[ours]
		switch {
		case !anyAcross(users, ours) && ours && !isFunc:
			kind = "hides fields"
		case !anyAcross(users, ours):
			continue
		case isFunc:
			kind += " functions"
		case anyAcross(p.writers[object], ours):
			kind += " fields to write"
		default:
			kind += " fields to read"
		}
		found[kind] = append(found[kind], object.Name())
	}
	fmt.Printf("%d files, %d lines\n", len(files), lines)
	for _, kind := range slices.Sorted(maps.Keys(found)) {
		slices.Sort(found[kind])
		fmt.Printf("  %s (%d): %s\n", kind, len(found[kind]), strings.Join(found[kind], " "))
	}
}
