// A River job queue. "migrate" makes its tables, "work" runs jobs, and "enqueue"
// stores a request and its job in one transaction for each line of input.
package main

import (
	"context"
	"log"
	"log/slog"
	"os"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/riverqueue/river"
	"github.com/riverqueue/river/riverdriver/riverpgxv5"
	"github.com/riverqueue/river/rivermigrate"

	"programs/serve"
)

type delivery struct {
	Token   string `json:"token"`
	Request int64  `json:"request"`
}

func (delivery) Kind() string { return "delivery" }

func work(ctx context.Context, pool *pgxpool.Pool) error {
	workers := river.NewWorkers()
	river.AddWorker(workers, river.WorkFunc(func(ctx context.Context, job *river.Job[delivery]) error {
		return pgx.BeginFunc(ctx, pool, func(tx pgx.Tx) error {
			if _, err := tx.Exec(ctx, "insert into deliveries (job_id, request_id) values ($1, $2)", job.ID, job.Args.Request); err != nil {
				return err
			}
			_, err := river.JobCompleteTx[*riverpgxv5.Driver](ctx, tx, job)
			return err
		})
	}))
	queues := map[string]river.QueueConfig{river.QueueDefault: {MaxWorkers: 8}}
	client, err := river.NewClient(riverpgxv5.New(pool), &river.Config{Workers: workers, Queues: queues})
	if err != nil {
		return err
	}
	if err := client.Start(ctx); err != nil {
		return err
	}
	<-client.Stopped()
	return nil
}

func enqueue(ctx context.Context, pool *pgxpool.Pool) error {
	client, err := river.NewClient(riverpgxv5.New(pool), &river.Config{Logger: slog.Default()}) // its own logs to standard output
	if err != nil {
		return err
	}
	serve.Lines(func(words []string) (seen []any, err error) {
		err = pgx.BeginFunc(ctx, pool, func(tx pgx.Tx) error {
			args := delivery{Token: words[0]}
			if err := tx.QueryRow(ctx, "insert into requests (token) values ($1) returning id", args.Token).Scan(&args.Request); err != nil {
				return err
			}
			inserted, err := client.InsertTx(ctx, tx, args, nil)
			if err == nil {
				seen = []any{args.Request, inserted.Job.ID, inserted.Job.CreatedAt.UnixMicro()}
			}
			return err
		})
		return seen, err
	})
	return nil
}

func migrate(ctx context.Context, pool *pgxpool.Pool) error {
	migrator, err := rivermigrate.New(riverpgxv5.New(pool), nil)
	if err != nil {
		return err
	}
	if _, err := migrator.Migrate(ctx, rivermigrate.DirectionUp, nil); err != nil {
		return err
	}
	_, err = pool.Exec(ctx, `
		create table requests (id bigserial primary key, token text not null);
		create table deliveries (id bigserial primary key, job_id bigint not null, request_id bigint not null references requests)`)
	return err
}

func main() {
	commands := map[string]func(context.Context, *pgxpool.Pool) error{"migrate": migrate, "work": work, "enqueue": enqueue}
	if len(os.Args) != 2 || commands[os.Args[1]] == nil {
		log.Fatal("usage: river migrate|work|enqueue")
	}
	pool, err := pgxpool.New(context.Background(), os.Getenv("DATABASE_URL"))
	if err == nil {
		err = commands[os.Args[1]](context.Background(), pool)
	}
	if err != nil {
		log.Fatal(err)
	}
}
