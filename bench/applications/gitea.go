package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"strings"
	"syscall"
	"time"
)

// Gitea's users open, discuss and read issues in four repositories, by its REST API.
var gitea = program{
	name: "gitea", title: "Gitea", start: startGitea,
	stored: `
		select name, concat_ws(' ', id, index, created_unix) from issue
		union all select content, concat_ws(' ', id, issue_id, created_unix) from comment where type = 0`,
	broken: `
		select format('repository %s has numbered %s issues, and has %s', group_id, max_index, count(*))
		from issue_index join issue on repo_id = group_id group by group_id, max_index having max_index <> count(*)`,
}

const giteaConfig = `
[server]
HTTP_ADDR = %s
HTTP_PORT = %s
DISABLE_SSH = true
OFFLINE_MODE = true
[database]
DB_TYPE = postgres
HOST = %s
NAME = %s
USER = %[4]s
PASSWD = %s
[security]
INSTALL_LOCK = true
[cron.update_checker]
ENABLED = false
[log]
LEVEL = Warn
`

func startGitea(ctx context.Context, s *site) (login, error) {
	host, port, _ := strings.Cut(s.listen, ":")
	if err := s.write("app.ini", fmt.Sprintf(giteaConfig, host, port, s.db.Host, s.name, s.password)); err != nil {
		return nil, err
	}
	if os.Geteuid() == 0 { // Gitea wants an ordinary user
		const nobody = 65534
		s.runAs = &syscall.Credential{Uid: nobody, Gid: nobody}
		if err := errors.Join(os.Chown(s.dir, nobody, nobody), os.Chown(s.path("app.ini"), nobody, nobody)); err != nil {
			return nil, err
		}
	}
	argv := func(more ...string) []string {
		return append([]string{s.bench.gitea, "--work-path", s.dir, "--config", s.path("app.ini")}, more...)
	}
	if _, err := s.run(ctx, argv("migrate")...); err != nil {
		return nil, err
	}
	var issues shelf[giteaIssue]
	return func(n int) (user, error) {
		name := fmt.Sprint("user", n)
		output, err := s.run(ctx, argv("admin", "user", "create", "--username", name, "--password", s.password,
			"--email", name+"@example.invalid", "--must-change-password=false", "--access-token")...)
		b := s.browser(ctx, http.Header{"Authorization": {"token " + regexp.MustCompile(`[0-9a-f]{40}`).FindString(output)}})
		for i := 0; n == 0 && i < 4 && err == nil; i++ {
			err = b.send(http.MethodPost, "/api/v1/user/repos", object{"name": fmt.Sprint("repo", i)}, nil)
		}
		return giteaUser(b, s.ledger, &issues), err
	}, s.serve(ctx, argv("web")...)
}

type giteaIssue struct {
	list       string // the path of its repository's issues
	id, number int
}

func giteaUser(b *browser, l *ledger, issues *shelf[giteaIssue]) user {
	type comment struct{ path, token string }
	var comments []comment
	return func() error {
		token := newToken()
		issue, ok := issues.pick()
		var reply struct {
			ID, Number int
			Created    time.Time `json:"created_at"`
		}
		switch n := rand.N(100); {
		case n < 20 || !ok:
			list := fmt.Sprint("/api/v1/repos/user0/repo", rand.N(4), "/issues")
			if err := b.send(http.MethodPost, list, object{"title": token, "body": "It does not work."}, &reply); err != nil {
				return err
			}
			l.saw(token, reply.ID, reply.Number, reply.Created.Unix())
			issues.add(giteaIssue{list, reply.ID, reply.Number})
		case n < 55 || len(comments) == 0:
			if err := b.send(http.MethodPost, fmt.Sprint(issue.list, "/", issue.number, "/comments"), object{"body": token}, &reply); err != nil {
				return err
			}
			l.saw(token, reply.ID, issue.id, reply.Created.Unix())
			comments = append(comments, comment{fmt.Sprint(issue.list, "/comments/", reply.ID), token})
		case n < 60:
			oldest := comments[0]
			comments = comments[1:]
			if err := b.send(http.MethodDelete, oldest.path, nil, nil); err != nil {
				l.forget(oldest.token)
				return err
			}
			l.deleted(oldest.token)
		case n < 70:
			return b.get(issue.list, "?limit=10")
		default:
			return b.get(issue.list, "/", issue.number, "/comments")
		}
		return nil
	}
}
