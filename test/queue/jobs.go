package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// job is one process of a package's test program.
type job struct {
	pkg, program string
	tests        []string
}

// sharing are the packages whose tests have servers in common, and so run in one process.
var sharing = []string{"./internal/shared/effects"}

// allocations is in the names of tests that count those. The race detector allocates, so they run without it.
const allocations = "Allocat"

func (j job) name() string {
	if len(j.tests) > 1 {
		return j.pkg + " *"
	}
	return j.pkg + " " + j.tests[0]
}

// jobs compiles the packages into a folder, and lists their tests.
func (o *options) jobs(ctx context.Context, folder string) ([]job, error) {
	packages := slices.Concat(o.racing, o.plain)
	found := make([][]job, len(packages))
	var group errgroup.Group
	group.SetLimit(o.slots)
	for i, pkg := range packages {
		group.Go(func() (err error) {
			found[i], err = o.jobsOf(ctx, pkg, filepath.Join(folder, fmt.Sprint(i)), i < len(o.racing))
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(found...), err
}

func (o *options) jobsOf(ctx context.Context, pkg, prefix string, race bool) (jobs []job, err error) {
	program, err := compile(ctx, pkg, prefix, race)
	if err != nil {
		return nil, err
	}
	list := exec.CommandContext(ctx, program, "-test.list", "^(Test|Fuzz|Example)")
	list.Dir, list.Stderr = pkg, os.Stderr
	names, err := list.Output()
	if err != nil {
		return nil, fmt.Errorf("list the tests of %s: %w", pkg, err)
	}
	plain := ""
	for name := range strings.FieldsSeq(string(names)) {
		j := job{pkg, program, []string{name}}
		if !o.run.MatchString(j.name()) || o.skip.MatchString(j.name()) {
			continue
		}
		if race && strings.Contains(name, allocations) {
			if plain == "" {
				if plain, err = compile(ctx, pkg, prefix, false); err != nil {
					return nil, err
				}
			}
			j.program = plain
		}
		if at := slices.IndexFunc(jobs, func(other job) bool { return other.program == j.program }); at >= 0 && slices.Contains(sharing, pkg) {
			jobs[at].tests = append(jobs[at].tests, name)
		} else {
			jobs = append(jobs, j)
		}
	}
	return jobs, nil
}

func compile(ctx context.Context, pkg, prefix string, race bool) (string, error) {
	program := fmt.Sprintf("%s-%t-%s.test", prefix, race, filepath.Base(pkg))
	if output, err := exec.CommandContext(ctx, "go", "test", "-c", fmt.Sprint("-race=", race), "-o", program, pkg).CombinedOutput(); err != nil {
		return "", fmt.Errorf("compile %s: %w\n%s", pkg, err, output)
	}
	return program, nil
}
