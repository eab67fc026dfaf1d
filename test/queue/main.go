// Queue runs the tests of many packages as one queue, longest first, so that no package waits for another's slowest test.
// Each test is a process, and takes some of the slots: one for each subtest that it may run at once, or for each core that it keeps busy.
//
//	go run ./test/queue -slots 20 -race './a ./b' ./c ./d
//
// It goes by the times in test/queue/times.tsv, and -record writes those of the present run in the same form.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"
)

type options struct {
	slots     int
	run, skip *regexp.Regexp
	racing    []string
	plain     []string
	record    string
	timeout   time.Duration
}

func main() {
	log.SetFlags(0)
	o := options{run: regexp.MustCompile(""), skip: regexp.MustCompile("^$")}
	flag.IntVar(&o.slots, "slots", 4, "how much may run at once")
	flag.Func("run", "only the tests whose \"package name\" matches", func(s string) (err error) { o.run, err = regexp.Compile(s); return err })
	flag.Func("skip", "and not these", func(s string) (err error) { o.skip, err = regexp.Compile(s); return err })
	flag.Func("race", "more packages, to be run under the race detector", func(s string) error { o.racing = strings.Fields(s); return nil })
	flag.StringVar(&o.record, "record", "", "append the tests' times to this `file`")
	flag.DurationVar(&o.timeout, "timeout", 35*time.Minute, "for each test")
	flag.Parse()
	o.plain = flag.Args()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := o.test(ctx)
	if stop(); err != nil {
		log.Fatal(err)
	}
}

func (o *options) test(ctx context.Context) error {
	known, err := readTimes("test/queue/times.tsv")
	if err != nil {
		return err
	}
	programs, err := os.MkdirTemp(os.Getenv("GOTMPDIR"), "holdfast-queue-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(programs)
	if err := os.Chmod(programs, 0o755); err != nil { // some tests start their own program as another user
		return err
	}
	jobs, err := o.jobs(ctx, programs)
	if err != nil {
		return err
	}
	results := drain(ctx, jobs, known, o.slots, func(j job, width int) result {
		r := j.run(ctx, width, o.timeout)
		fmt.Print(r.report)
		return r
	})
	if o.record != "" {
		if err := appendTimes(o.record, results); err != nil {
			return err
		}
	}
	return cmp.Or(ctx.Err(), sumUp(results))
}

// drain starts the jobs in order of their known times, each as soon as its slots are free.
func drain(ctx context.Context, jobs []job, known times, slots int, run func(j job, width int) result) (results []result) {
	slices.SortStableFunc(jobs, func(a, b job) int {
		return cmp.Compare(known.of(b).expected(slots), known.of(a).expected(slots))
	})
	var mu sync.Mutex
	var running sync.WaitGroup
	free := semaphore.NewWeighted(int64(slots))
	for _, j := range jobs {
		weight := int64(known.of(j).weight(slots))
		if free.Acquire(ctx, weight) != nil {
			break
		}
		running.Go(func() {
			defer free.Release(weight)
			r := run(j, known.of(j).width(slots))
			mu.Lock()
			defer mu.Unlock()
			results = append(results, r)
		})
	}
	running.Wait()
	return results
}

func sumUp(results []result) error {
	failed := 0
	for _, r := range results {
		if r.failed {
			failed++
		}
	}
	fmt.Printf("%d passed, %d failed\n", len(results)-failed, failed)
	if failed > 0 || len(results) == 0 {
		return errors.New("the tests have not passed")
	}
	return nil
}
