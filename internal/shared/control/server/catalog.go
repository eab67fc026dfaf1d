package server

import (
	"context"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
)

func (s *Server) offerCatalogs() {
	handleInTerm(s, control.PathCatalog, (*term).catalog)
	handleInTerm(s, control.PathCatalogNews, (*term).catalogNews)
	handleInTerm(s, control.PathCatalogLook, func(t *term, ctx context.Context, l control.Look) (control.Looked, error) {
		return t.catalogs.watch(l.Database).look(ctx, l)
	})
	handleInTerm(s, control.PathCatalogChange, (*term).announceChange)
}

func (t *term) catalog(ctx context.Context, r control.CatalogRequest) (reply control.Catalog, err error) {
	c := t.catalogs
	w := c.watch(r.Database)
	if <-w.begun; len(r.Have) == 0 || w.wasGone {
		if _, err := w.look(ctx, control.Look{At: effects.Changes{All: true}}); err != nil {
			return reply, err
		}
	}
	// The store is read last, since a change leaves the announcements only once it is there.
	c.mu.Lock()
	reply = control.Catalog{Generation: t.frontier.catalogValue(), ChangedAt: w.changedAt}
	for _, a := range w.announced {
		if a.Early {
			reply.Coming = reply.Coming.Add(a.Changes)
		} else {
			reply.Changing = reply.Changing.Add(a.Changes)
		}
	}
	c.mu.Unlock()
	reply.Snapshot, reply.Whole = w.store.Load().Since(r.Have)
	if db, able := t.db.(Triggered); able {
		reply.DDLSecret = db.DDLSecret()
	}
	reply.Settings, err = t.settings(ctx)
	return reply, err
}

func (t *term) catalogNews(_ context.Context, have map[string]uint64) (control.CatalogNews, error) {
	c := t.catalogs
	c.mu.Lock()
	defer c.mu.Unlock()
	news := control.CatalogNews{Generation: t.frontier.catalogValue()}
	for database, generation := range have {
		if w := c.watches[database]; w == nil || w.changedAt > generation {
			news.Changed = append(news.Changed, database)
		} else {
			w.asked = time.Now()
		}
	}
	return news, nil
}

func (t *term) announceChange(ctx context.Context, change control.SchemaChange) (none struct{}, err error) {
	w, began := t.catalogs.watch(change.Database), time.Now()
	var generation uint64
	if change.Over {
		generation, err = w.end(ctx, change)
	} else if generation = w.begin(change); !change.Early {
		generation, err = w.readOthers(ctx, change.ID)
	}
	if err != nil {
		return none, err
	}
	generation = max(generation, t.catalogs.announceElsewhere(ctx, change))
	if err = t.frontier.awaitKnown(ctx, generation); err == nil && change.Setval {
		err = t.reserved.dropFloors(ctx, change.Database, began)
	}
	return none, err
}

func (f *frontier) catalogValue() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.catalog
}
