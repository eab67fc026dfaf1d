package server

import (
	"context"
	"errors"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wait"
)

// CommitLister is a Database whose log says when each transaction committed.
type CommitLister interface {
	// LastCommits reads the log backwards from a barrier, so that no failover can undo what is listed.
	LastCommits(ctx context.Context, request control.CommitsRequest) (control.Commits, error)
}

func (t *term) lastCommits(ctx context.Context, request control.CommitsRequest) (control.Commits, error) {
	db, able := t.db.(CommitLister)
	if !able {
		return control.Commits{}, errors.New("the built-in database does not log the times of commits")
	}
	for t.fleet.mayHaveOrphans(request.Proxy) {
		if err := wait.Sleep(ctx, planInterval); err != nil {
			return control.Commits{}, err
		}
	}
	request.Epoch = t.epoch
	return db.LastCommits(ctx, request)
}
