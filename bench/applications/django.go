package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
)

// The users of Django's admin add, change and delete the shop's orders, by its forms.
var djangoAdmin = program{
	name: "django_admin", title: "Django's admin", start: startDjangoAdmin,
	stored: `
		select token, id::text from orders
		union all select name, order_id::text from items
		union all select 'change to ' || object_repr, object_id from django_admin_log where action_flag = 2`,
	broken: `
		select format('order %s was logged as added %s times', o.id, count(l.id))
		from orders o left join django_admin_log l on (object_id, object_repr, action_flag) = (o.id::text, token, 1)
		group by o.id having count(l.id) <> 1`,
}

const adminOrders = "/admin/shop/order/"

func startDjangoAdmin(ctx context.Context, s *site) (login, error) {
	if err := s.createShop(ctx); err != nil {
		return nil, err
	}
	s.env = []string{"DJANGO_SUPERUSER_PASSWORD=" + s.password}
	if _, err := s.run(ctx, python, "-m", "django", "migrate"); err != nil {
		return nil, err
	}
	if _, err := s.run(ctx, python, "-m", "django", "createsuperuser", "--no-input", "--username=clerk", "--email=clerk@example.invalid"); err != nil {
		return nil, err
	}
	var orders shelf[adminOrder]
	return func(int) (user, error) {
		u := &clerk{browser: s.browser(ctx, http.Header{}), ledger: s.ledger, shared: &orders}
		if err := u.get("/admin/login/"); err != nil {
			return nil, err
		}
		_, err := u.submit("/admin/login/", url.Values{"username": {"clerk"}, "password": {s.password}})
		return u.request, err
	}, s.serve(ctx, python, "-m", "gunicorn", fmt.Sprint("--workers=", s.bench.users), "--preload", "--bind="+s.listen, "django.core.wsgi:get_wsgi_application()")
}

type adminOrder struct{ id, token string }

// A clerk shares most of its orders, and keeps the rest to delete.
type clerk struct {
	*browser
	ledger *ledger
	shared *shelf[adminOrder]
	own    []adminOrder
}

// submit returns where the admin sends a user whose form it has accepted.
func (u *clerk) submit(path string, form url.Values) (string, error) {
	for _, cookie := range u.client.Jar.Cookies(u.base) {
		if cookie.Name == "csrftoken" {
			form.Set("csrfmiddlewaretoken", cookie.Value)
		}
	}
	r, err := u.call(http.MethodPost, path, form, nil)
	if err == nil && r.status != http.StatusFound {
		err = fmt.Errorf("%s did not accept the form", path)
	}
	return r.location, err
}

func orderForm(token, note, items string) url.Values {
	return url.Values{
		"account": {fmt.Sprint(1 + rand.N(accounts))}, "token": {token}, "note": {note}, "_continue": {"1"},
		"item_set-INITIAL_FORMS": {"0"}, "item_set-TOTAL_FORMS": {items}, "item_set-0-name": {note + "a"},
	}
}

func (u *clerk) request() error {
	token := newToken()
	o, ok := u.shared.pick()
	switch n := rand.N(100); {
	case n < 30 || !ok:
		next, err := u.submit(adminOrders+"add/", orderForm(token, token, "1"))
		if err != nil {
			return err
		}
		o = adminOrder{strings.TrimSuffix(strings.TrimPrefix(next, adminOrders), "/change/"), token}
		u.ledger.saw(token, o.id)
		u.ledger.saw(token+"a", o.id)
		if ok && n < 12 {
			u.own = append(u.own, o)
		} else {
			u.shared.add(o)
		}
	case n < 50:
		if _, err := u.submit(adminOrders+o.id+"/change/", orderForm(o.token, token, "0")); err != nil {
			return err
		}
		u.ledger.saw("change to "+token, o.id)
	case n < 60 && len(u.own) > 0:
		o, u.own = u.own[0], u.own[1:]
		if _, err := u.submit(adminOrders+o.id+"/delete/", url.Values{"post": {"yes"}}); err != nil {
			u.ledger.forget(o.token, o.token+"a")
			return err
		}
		u.ledger.deleted(o.token, o.token+"a")
	case n < 75:
		return u.get(adminOrders)
	default:
		return u.get(adminOrders, o.id, "/change/")
	}
	return nil
}
