package proxy

import (
	"context"
	"errors"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
)

func (w world) Catalog(database string, have *effects.Analyzer, done func(*effects.Analyzer, control.Catalog, error)) {
	w.call(hold, func(ctx context.Context) func() {
		var digest effects.Digest
		if have != nil {
			digest = have.Digest()
		}
		next := have
		catalog, err := w.agents.Catalog(ctx, database, digest)
		switch {
		case err != nil:
		case have == nil && !catalog.Whole:
			err = errors.New("the agent sent only part of it")
		case have == nil:
			next, err = effects.NewAnalyzer(catalog.Snapshot)
		case catalog.Snapshot != nil:
			next, err = have.Update(catalog.Snapshot)
		}
		return func() { done(next, catalog, err) }
	})
}

func (w world) CatalogNews(have map[string]uint64, done func(control.CatalogNews, error)) {
	w.call(callTimeout, func(ctx context.Context) func() {
		news, err := w.agents.CatalogNews(ctx, have)
		return func() { done(news, err) }
	})
}

func (w world) LookAtCatalog(look control.Look, done func(control.Looked, error)) {
	w.call(hold, func(ctx context.Context) func() {
		reply, err := w.agents.LookAtCatalog(ctx, look)
		return func() { done(reply, err) }
	})
}

func (w world) Announce(change control.SchemaChange, done func(error)) {
	w.call(callTimeout, func(ctx context.Context) func() {
		err := w.agents.Announce(ctx, change)
		return func() { done(err) }
	})
}
