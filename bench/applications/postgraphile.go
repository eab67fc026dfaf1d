package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"time"
)

// PostGraphile serves the shop's tables as a GraphQL API. A request is one transaction, in which the database shapes the reply as JSON.
var postGraphile = program{
	name: "postgraphile", title: "PostGraphile",
	start: func(ctx context.Context, s *site) (login, error) {
		if err := s.createShop(ctx, "counter.sql"); err != nil {
			return nil, err
		}
		host, port, _ := net.SplitHostPort(s.listen) // the bench has made it
		return func(int) (user, error) {
			return (&apiUser{browser: s.browser(ctx, http.Header{}), ledger: s.ledger}).request, nil
		}, s.serve(ctx, "node", s.source("node/node_modules/postgraphile/cli.js"), "--host", host, "--port", port, "--disable-query-log")
	},
	stored: shopStored, broken: shopBroken,
}

// An apiUser changes only its own orders, as a shopper does.
type apiUser struct {
	*browser
	ledger *ledger
	orders []order
}

// made is what a mutation is asked to show of its row.
type made struct {
	ID, UUID  string
	CreatedAt time.Time
}

// ask returns the row of the mutation that is named "made".
func (u *apiUser) ask(query string, variables object) (made, error) {
	var reply struct {
		Data   struct{ Made struct{ Row made } }
		Errors []struct{ Message string }
	}
	err := u.send(http.MethodPost, "/graphql", object{"query": query, "variables": variables}, &reply)
	for _, e := range reply.Errors {
		err = errors.Join(err, errors.New(e.Message))
	}
	return reply.Data.Made.Row, err
}

func (u *apiUser) request() error {
	account := 1 + rand.N(accounts)
	switch n := rand.N(100); {
	case n < 40 || len(u.orders) == 0:
		return u.create(account)
	case n < 80:
		return u.update(u.orders[rand.N(len(u.orders))])
	}
	_, err := u.ask(`query($account: BigInt!) { allOrders(condition: {accountId: $account}, orderBy: ID_DESC, first: 10) { nodes { id note } } }`, object{"account": account})
	return err
}

func (u *apiUser) create(account int) error {
	token := newToken()
	row, err := u.ask(`mutation($account: BigInt!, $token: String!) {
		made: createOrder(input: {order: {accountId: $account, token: $token, note: $token}}) { row: order { id uuid createdAt } } }`,
		object{"account": account, "token": token})
	if err != nil {
		return err
	}
	o := order{id: row.ID, note: "note of " + token}
	u.ledger.saw(token, row.ID, row.UUID, row.CreatedAt.UnixMicro())
	u.ledger.saw(o.note, token)
	u.orders = append(u.orders, o)
	return nil
}

func (u *apiUser) update(o order) error {
	token := newToken()
	row, err := u.ask(`mutation($id: BigInt!, $token: String!) {
		updateOrderById(input: {id: $id, orderPatch: {note: $token}}) { order { id note } }
		made: createItem(input: {item: {orderId: $id, name: $token}}) { row: item { id } } }`, object{"id": o.id, "token": token})
	if err != nil {
		u.ledger.forget(o.note)
		return err
	}
	u.ledger.saw(o.note, token)
	u.ledger.saw(token, row.ID, o.id)
	return nil
}
