package server

import (
	"context"
	"errors"

	"holdfast/internal/control"
)

// CommitLister is a Database whose log says when each transaction committed.
type CommitLister interface {
	// LastCommits reads the log backwards from end, which is a barrier's position.
	LastCommits(ctx context.Context, request control.CommitsRequest, end control.LSN) (control.Commits, error)
}

func (t *term) lastCommits(ctx context.Context, request control.CommitsRequest) (control.Commits, error) {
	db, able := t.db.(CommitLister)
	if !able {
		return control.Commits{}, errors.New("the built-in database does not log the times of commits")
	}
	end, err := t.db.Barrier(ctx) // so that no failover can undo what is listed
	if err != nil {
		return control.Commits{}, err
	}
	return db.LastCommits(ctx, request, end)
}
