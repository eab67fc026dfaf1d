package main

import (
	"context"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
)

// Miniflux's users share one account. They refresh its feeds, which come from
// a server in this process, read and mark entries, and add categories.
var miniflux = program{
	name: "miniflux", title: "Miniflux", start: startMiniflux,
	stored: `select title, feed_id::text from entries union all select title, id::text from categories`,
	broken: `
		select format('entry %s has %s enclosures of its own', e.id, count(c.id))
		from entries e left join enclosures c on entry_id = e.id and c.url = e.url || '.mp3' group by e.id having count(c.id) <> 1`,
}

// A feed shows its newest few entries.
type feed struct {
	id         int
	refreshing sync.Mutex
	entries    atomic.Pointer[[]string]
}

func (f *feed) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/rss+xml")
	fmt.Fprintf(w, `<rss version="2.0"><channel><title>News</title><link>http://%s/</link>`, r.Host)
	for _, token := range *f.entries.Load() {
		fmt.Fprintf(w, `<item><title>%s</title><link>http://%s/%[1]s</link><description>Some news.</description>
			<enclosure url="http://%[2]s/%[1]s.mp3" type="audio/mpeg" length="1"/></item>`, token, r.Host)
	}
	fmt.Fprint(w, `</channel></rss>`)
}

func (f *feed) refresh(b *browser, l *ledger) error {
	f.refreshing.Lock()
	defer f.refreshing.Unlock()
	token := newToken()
	f.entries.Store(&[]string{token, (*f.entries.Load())[0]})
	err := b.send(http.MethodPut, fmt.Sprint("/v1/feeds/", f.id, "/refresh"), nil, nil)
	if err == nil {
		l.saw(token, f.id)
	}
	return err
}

func startMiniflux(ctx context.Context, s *site) (login, error) {
	s.env = []string{
		"LISTEN_ADDR=" + s.listen, "RUN_MIGRATIONS=1", "CREATE_ADMIN=1", "ADMIN_USERNAME=reader", "ADMIN_PASSWORD=" + s.password,
		"FETCHER_ALLOW_PRIVATE_NETWORKS=1", "LOG_LEVEL=warning",
	}
	if err := s.serve(ctx, s.tool("miniflux.app")); err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", s.bench.newAddress())
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	publisher := http.NewServeMux()
	go func() { _ = http.Serve(listener, publisher) }() // until the listener closes

	var key struct{ Token string }
	b := s.browser(ctx, http.Header{"Authorization": {"Basic " + base64.StdEncoding.EncodeToString([]byte("reader:"+s.password))}})
	if err := b.send(http.MethodPost, "/v1/api-keys", object{"description": "users"}, &key); err != nil {
		return nil, err
	}
	b.header = http.Header{"X-Auth-Token": {key.Token}}
	feeds := make([]feed, shelfSize)
	for i := range feeds {
		path := fmt.Sprint("/feeds/", i)
		feeds[i].entries.Store(&[]string{newToken()})
		publisher.Handle(path, &feeds[i])
		var reply map[string]int
		if err := b.send(http.MethodPost, "/v1/feeds", object{"feed_url": "http://" + listener.Addr().String() + path}, &reply); err != nil {
			return nil, err
		}
		feeds[i].id = reply["feed_id"]
	}
	return func(int) (user, error) { return minifluxUser(s.browser(ctx, b.header), s.ledger, feeds), nil }, nil
}

func minifluxUser(b *browser, l *ledger, feeds []feed) user {
	var page struct{ Entries []struct{ ID int } }
	return func() error {
		f := &feeds[rand.N(len(feeds))]
		switch n := rand.N(100); {
		case n < 40:
			return f.refresh(b, l)
		case n < 80 || len(page.Entries) == 0:
			return b.send(http.MethodGet, fmt.Sprint("/v1/feeds/", f.id, "/entries?limit=10&direction=desc"), nil, &page)
		case n < 95:
			return b.send(http.MethodPut, "/v1/entries", object{"entry_ids": []int{page.Entries[0].ID}, "status": "read"}, nil)
		}
		token := newToken()
		var category struct{ ID int }
		err := b.send(http.MethodPost, "/v1/categories", object{"title": token}, &category)
		if err == nil {
			l.saw(token, category.ID)
		}
		return err
	}
}
