package main

import (
	"context"
	"strings"
)

var river = queue(program{
	name: "river", title: "River",
	stored: `
		select token, concat_ws(' ', r.id, j.id, (extract(epoch from created_at) * 1000000)::bigint)
		from requests r left join river_job j on args->>'token' = token and (args->>'request')::bigint = r.id`,
	broken: `
		select format('job %s is %s, and has %s deliveries', j.id, state, count(d.id))
		from river_job j left join deliveries d on job_id = j.id and request_id = (args->>'request')::bigint
		group by j.id having count(d.id) <> (state = 'completed')::int`,
}, func(s *site, command string) []string { return []string{s.tool("river"), command} })

var pgBoss = queue(program{
	name: "pgboss", title: "pg-boss",
	stored: `
		select token, concat_ws(' ', r.id, j.id)
		from requests r left join pgboss.job j on data->>'token' = token and (data->>'request')::bigint = r.id`,
	broken: `
		select format('job %s is %s, and has %s deliveries', j.id, state, count(d.id))
		from pgboss.job j left join deliveries d on job_id = j.id and request_id = (data->>'request')::bigint
		where name = 'delivery' group by j.id, state having count(d.id) <> (state = 'completed')::int`,
}, func(s *site, command string) []string { return []string{"node", s.source("node/boss.js"), command} })

// A queue's users enqueue jobs, each with a row of their own. Two processes work them off.
func queue(p program, argv func(s *site, command string) []string) program {
	p.start = func(ctx context.Context, s *site) (login, error) {
		if _, err := s.run(ctx, argv(s, "migrate")...); err != nil {
			return nil, err
		}
		for range 2 {
			if err := s.spawn(s.command(ctx, argv(s, "work")...)); err != nil {
				return nil, err
			}
		}
		return func(int) (user, error) {
			p := &process{ctx: ctx, site: s, argv: argv(s, "enqueue")}
			return func() error {
				token := newToken()
				seen, err := p.ask(token)
				if err == nil {
					s.ledger.saw(token, strings.Join(seen, " "))
				}
				return err
			}, nil
		}, nil
	}
	return p
}
