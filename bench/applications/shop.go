package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"time"
)

// Each library runs the same small shop, with a process for each user. A request is a line,
// and so is its answer: "error" and a message, or "ok" and these values.
//
//	create ACCOUNT TOKEN   the order's id, UUID and time in microseconds, and its two items' ids
//	update ORDER TOKEN     the id of the item that it adds, while it changes the order's note
//	delete ORDER           the order's id
//	tag NAME               the id of the tag that it finds or makes, if it learns that
//	read ACCOUNT           the ids of the newest orders
var libraries = []program{
	library("rails", "Rails", func(s *site) []string { return []string{"/usr/bin/ruby", s.source("shop.rb")} }),
	library("django", "Django", func(s *site) []string { return []string{python, s.source("shop_django.py")} }),
	library("sqlalchemy", "SQLAlchemy", func(s *site) []string { return []string{python, s.source("shop_sqlalchemy.py")} }),
	library("sequelize", "Sequelize", func(s *site) []string { return []string{"node", s.source("node/shop.js")} }),
	library("gorm", "GORM", func(s *site) []string { return []string{s.tool("gorm")} }),
	library("pdo", "PDO", func(s *site) []string { return []string{"php", s.source("shop.php")} }, "counter.sql"),
	library("jdbc", "JDBC", func(s *site) []string {
		return []string{"java", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xmx64m", "-cp", "/usr/share/java/postgresql.jar:" + s.bench.tools, "Shop"}
	}, "counter.sql"),
}

const (
	python   = "/usr/bin/python3" // Debian's, which has Debian's libraries
	accounts = 50                 // as in shop.sql
)

const (
	shopStored = `
		select token, concat_ws(' ', id, uuid, (extract(epoch from created_at) * 1000000)::bigint) from orders
		union all select 'note of ' || token, note from orders
		union all select name, id || ' ' || order_id from items
		union all select name, id::text from tags`
	shopBroken = `
		select format('account %s counts %s orders, and has %s', a.id, orders_count, count(o.id))
		from accounts a left join orders o on account_id = a.id group by a.id having orders_count <> count(o.id)`
)

func library(name, title string, argv func(*site) []string, schemas ...string) program {
	return program{
		name: name, title: title,
		start: func(ctx context.Context, s *site) (login, error) {
			return func(int) (user, error) {
				return (&shopper{process: &process{ctx: ctx, site: s, argv: argv(s)}, ledger: s.ledger}).request, nil
			}, s.createShop(ctx, schemas...)
		},
		stored: shopStored, broken: shopBroken,
	}
}

func (s *site) createShop(ctx context.Context, more ...string) error {
	for _, name := range append([]string{"shop.sql"}, more...) {
		sql, err := os.ReadFile(s.source(name))
		if err != nil {
			return err
		}
		if err := execute(ctx, s.db, string(sql)); err != nil {
			return err
		}
	}
	return nil
}

// A process answers one user's requests. One that dies or hangs is started again, as a supervisor would.
type process struct {
	ctx  context.Context
	site *site
	argv []string
	in   io.Writer
	out  *bufio.Reader
	kill func()
}

func (p *process) start() (err error) {
	var ctx context.Context
	ctx, p.kill = context.WithCancel(p.ctx)
	cmd := p.site.command(ctx, p.argv...)
	if p.in, err = cmd.StdinPipe(); err != nil {
		return err
	}
	out, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	p.out = bufio.NewReader(out)
	return p.site.spawn(cmd)
}

func (p *process) ask(words ...any) (values []string, err error) {
	if p.out == nil {
		if err := p.start(); err != nil {
			return nil, err
		}
	}
	defer time.AfterFunc(requestLimit, p.kill).Stop()
	fmt.Fprintln(p.in, words...)
	line, err := p.out.ReadString('\n')
	if err != nil {
		p.kill()
		p.out = nil
		return nil, fmt.Errorf("the process ended: %w", err)
	}
	if rest, ok := strings.CutPrefix(line, "ok"); ok {
		return strings.Fields(rest), nil
	}
	return nil, errors.New(line)
}

// A shopper changes only its own orders, so that it knows what they hold. It shares accounts and tags.
type shopper struct {
	*process
	ledger *ledger
	orders []order
}

type order struct {
	id   string
	note string   // its key in the ledger
	keys []string // all that go with it
}

func (u *shopper) request() error {
	account := 1 + rand.N(accounts)
	switch n := rand.N(100); {
	case n < 35 || len(u.orders) == 0:
		return u.create(account)
	case n < 60:
		return u.update(&u.orders[rand.N(len(u.orders))])
	case n < 75:
		return u.delete()
	case n < 80:
		name := fmt.Sprint("tag", rand.N(1000))
		seen, err := u.ask("tag", name)
		if len(seen) > 0 {
			u.ledger.saw(name, seen[0])
		} else if err != nil && strings.Contains(err.Error(), "tags_name_key") {
			return errConflict
		}
		return err
	}
	_, err := u.ask("read", account)
	return err
}

func (u *shopper) create(account int) error {
	token := newToken()
	seen, err := u.ask("create", account, token)
	if err != nil {
		return err
	}
	id, note := seen[0], "note of "+token
	u.ledger.saw(token, id, seen[1], seen[2])
	u.ledger.saw(note, token)
	u.ledger.saw(token+"a", seen[3], id)
	u.ledger.saw(token+"b", seen[4], id)
	u.orders = append(u.orders, order{id, note, []string{token, note, token + "a", token + "b"}})
	return nil
}

func (u *shopper) update(o *order) error {
	token := newToken()
	o.keys = append(o.keys, token)
	seen, err := u.ask("update", o.id, token)
	if err != nil {
		u.ledger.forget(o.note)
		return err
	}
	u.ledger.saw(o.note, token)
	u.ledger.saw(token, seen[0], o.id)
	return nil
}

func (u *shopper) delete() error {
	o := u.orders[0]
	u.orders = u.orders[1:]
	if _, err := u.ask("delete", o.id); err != nil {
		u.ledger.forget(o.keys...)
		return err
	}
	u.ledger.deleted(o.keys...)
	return nil
}
