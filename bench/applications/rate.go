package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"holdfast/internal/shared/wait"
)

// rateRuns is how often each side runs. They take turns, and the median counts.
const rateRuns = 5

// rates compares each program's rate through a proxy with its rate on direct connections to the primary.
func (b *bench) rates(ctx context.Context) error {
	table := [][]any{{"Program", "Direct, requests/s", "Holdfast, requests/s", "Share", "Failed requests"}}
	for _, p := range b.programs {
		row, err := b.rate(ctx, p)
		if err != nil {
			return err
		}
		table = append(table, row)
	}
	printTable(table)
	return nil
}

func (b *bench) rate(ctx context.Context, p program) ([]any, error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	primary, err := b.cluster.primary(ctx)
	if err != nil {
		return nil, err
	}
	direct, errDirect := b.newSite(ctx, p, p.name+"_direct", primary.Host)
	proxied, errProxied := b.newSite(ctx, p, p.name, b.cluster.proxies()[0].Host)
	if err := errors.Join(errDirect, errProxied); err != nil {
		return nil, err
	}
	sides := []*site{direct, proxied}
	if err := install(ctx, sides...); err != nil {
		return nil, err
	}
	rates := map[*site][]float64{}
	for range 1 + rateRuns {
		for _, s := range sides {
			earlier, began := s.requests.answered, time.Now()
			stop := load(ctx, 0, s)
			wait.Sleep(ctx, b.window)
			stop()
			rates[s] = append(rates[s], float64(s.requests.answered-earlier)/time.Since(began).Seconds())
		}
	}
	row, medians := []any{p.title}, map[*site]float64{}
	for _, s := range sides {
		if _, wrong, err := b.inspect(ctx, s); err != nil || wrong > 0 {
			return nil, errors.Join(err, b.wrongValues(wrong))
		}
		warm := slices.Sorted(slices.Values(rates[s][1:]))
		medians[s] = warm[rateRuns/2]
		row = append(row, fmt.Sprintf("%.0f (%.0f to %.0f)", medians[s], warm[0], warm[rateRuns-1]))
	}
	return append(row, percent(medians[proxied], medians[direct]), len(direct.requests.failed)+len(proxied.requests.failed)), nil
}
