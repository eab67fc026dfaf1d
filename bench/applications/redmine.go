package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"time"
)

// Redmine's users open, annotate and read issues in four projects, by its REST API.
var redmine = program{
	name: "redmine", title: "Redmine", start: startRedmine,
	stored: `
		select subject, id || ' ' || floor(extract(epoch from created_on)) from issues
		union all select notes, journalized_id::text from journals where notes <> ''
		union all select comments, id || ' ' || issue_id from time_entries`,
	broken: `select format('issue %s has the root %s', id, root_id) from issues where root_id is distinct from id`,
}

func startRedmine(ctx context.Context, s *site) (login, error) {
	// It runs from a copy, in which the links to the system's instance are replaced.
	if _, err := s.run(ctx, "cp", "-r", "/usr/share/redmine/.", "."); err != nil {
		return nil, err
	}
	database := fmt.Sprintf("production: {adapter: postgresql, pool: %d}\n", s.bench.users)
	if err := errors.Join(
		os.Remove(s.path("instances")), os.Remove(s.path("Gemfile.lock")), os.Remove(s.path("config/database.yml")),
		os.MkdirAll(s.path("instances/default/config"), 0o755),
		s.write("instances/default/config/database.yml", database), s.write("config/database.yml", database),
		s.write("Gemfile.local", "gem 'pg', '~> 1.2'\ngem 'puma'\n"),
	); err != nil {
		return nil, err
	}
	s.env = []string{"RAILS_ENV=production", "SECRET_KEY_BASE=" + s.password, "TZ=UTC"}
	if _, err := s.run(ctx, "/usr/bin/ruby", "bin/rails", "db:migrate"); err != nil {
		return nil, err
	}
	output, err := s.run(ctx, "/usr/bin/ruby", "bin/rails", "runner", s.source("redmine.rb"), fmt.Sprint(s.bench.users))
	if err != nil {
		return nil, err
	}
	keys := strings.Fields(output)
	var issues shelf[int]
	return func(n int) (user, error) {
		return redmineUser(s.browser(ctx, http.Header{"X-Redmine-Api-Key": {keys[len(keys)-1-n]}}), s.ledger, &issues), nil
	}, s.serve(ctx, "/usr/bin/ruby", "-rbundler/setup", "/usr/bin/puma", "--workers=2", "--preload", fmt.Sprint("--threads=", s.bench.users), "--bind=tcp://"+s.listen)
}

func redmineUser(b *browser, l *ledger, issues *shelf[int]) user {
	return func() error {
		token := newToken()
		issue, ok := issues.pick()
		var reply map[string]struct {
			ID      int
			Created time.Time `json:"created_on"`
		}
		switch n := rand.N(100); {
		case n < 25 || !ok:
			if err := b.send(http.MethodPost, "/issues.json", object{"issue": object{"project_id": fmt.Sprint("project", 1+rand.N(4)), "subject": token}}, &reply); err != nil {
				return err
			}
			l.saw(token, reply["issue"].ID, reply["issue"].Created.Unix())
			issues.add(reply["issue"].ID)
		case n < 50:
			r, err := b.call(http.MethodPut, fmt.Sprint("/issues/", issue, ".json"), object{"issue": object{"notes": token, "done_ratio": 10 * rand.N(10)}}, nil)
			if r.status == http.StatusUnprocessableEntity {
				return errConflict
			} else if err != nil {
				return err
			}
			l.saw(token, issue)
		case n < 60:
			const design = 8 // an activity among the default data
			if err := b.send(http.MethodPost, "/time_entries.json", object{"time_entry": object{"issue_id": issue, "hours": 0.01, "activity_id": design, "comments": token}}, &reply); err != nil {
				return err
			}
			l.saw(token, reply["time_entry"].ID, issue)
		case n < 70:
			return b.get("/issues.json?limit=10")
		default:
			return b.get("/issues/", issue, ".json?include=journals")
		}
		return nil
	}
}
