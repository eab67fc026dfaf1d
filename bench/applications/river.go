package main

import "context"

// River's users enqueue jobs, each with a row of their own. Two processes work them off.
var river = program{
	name: "river", title: "River",
	start: func(ctx context.Context, s *site) (login, error) {
		if _, err := s.run(ctx, s.tool("river"), "migrate"); err != nil {
			return nil, err
		}
		for range 2 {
			if err := s.spawn(s.command(ctx, s.tool("river"), "work")); err != nil {
				return nil, err
			}
		}
		return func(int) (user, error) {
			p := &process{ctx: ctx, site: s, argv: []string{s.tool("river"), "enqueue"}}
			return func() error {
				token := newToken()
				seen, err := p.ask(token)
				if err == nil {
					s.ledger.saw(token, seen[0], seen[1], seen[2])
				}
				return err
			}, nil
		}, nil
	},
	stored: `
		select token, concat_ws(' ', r.id, j.id, (extract(epoch from created_at) * 1000000)::bigint)
		from requests r left join river_job j on args->>'token' = token and (args->>'request')::bigint = r.id`,
	broken: `
		select format('job %s is %s, and has %s deliveries', j.id, state, count(d.id))
		from river_job j left join deliveries d on job_id = j.id and request_id = (args->>'request')::bigint
		group by j.id having count(d.id) <> (state = 'completed')::int`,
}
