// Shape measures who owns the state of a package's largest types.
//
//	go run ./test/shape .                      the summary, for the usual packages
//	go run ./test/shape . proxy/relay  the summary, for one package under internal/
//	go run ./test/shape -fields work . proxy/relay  who reads and writes each field of a type
//	go run ./test/shape -clusters . proxy/relay  files that use the same fields and functions
//	go run ./test/shape -calls . proxy/relay  the functions that can reach themselves
//	go run ./test/shape -cut a,b . proxy/relay  what ties the files a.go and b.go to the rest
//	go run ./test/shape -owners FILE . proxy/relay  the fields that several owners write; see internal/proxy/relay/owners.txt
//
// Tests are left out. A type's state includes that of the package's structs
// which it holds by value, so moving a field into a nested struct gains nothing.
// Nor does moving it into a subpackage that exports it.
// Only a field that another package hides, or that fewer files write, counts as
// progress. A write is an assignment or an increment. A field of a struct
// that is held in several places has the writers of all of them.
package main

import (
	"flag"
	"fmt"
	"log"
	"math"
	"strings"
)

var usual = []string{"proxy/relay", "agent", "agent/postgres", "shared/control", "shared/control/client", "shared/control/server", "shared/control/pgservices", "shared/effects"}

func main() {
	fields := flag.String("fields", "", "list the readers and writers of each field of this `type`")
	clusters := flag.Bool("clusters", false, "group the files")
	calls := flag.Bool("calls", false, "list the largest cycle of calls")
	cut := flag.String("cut", "", "show what ties these `files`, without .go and with commas between, to the rest")
	owners := flag.String("owners", "", "list the fields that several of this `file`'s owners write")
	most := flag.Int("most", math.MaxInt, "with -owners, fail if there are more such fields")
	flag.Parse()
	log.SetFlags(0)
	if flag.NArg() == 0 {
		log.Fatal("usage: shape [-fields TYPE | -clusters | -calls | -cut FILES | -owners FILE] CHECKOUT [PACKAGE...]")
	}
	names := flag.Args()[1:]
	if len(names) == 0 {
		names = usual
	}
	for _, name := range names {
		p, err := load(flag.Arg(0), name)
		if err != nil {
			log.Fatalf("%s: %v", name, err)
		}
		switch {
		case *fields != "":
			p.printFields(*fields)
		case *clusters:
			p.printClusters()
		case *calls:
			fmt.Println(strings.Join(p.largestCycle(), "\n"))
		case *cut != "":
			p.printCut(strings.Split(*cut, ","))
		case *owners != "":
			if n := p.printShared(readOwners(*owners)); n > *most {
				log.Fatalf("%d fields have several owners, and at most %d may: give new state one owner", n, *most)
			}
		default:
			p.printSummary()
		}
	}
}
