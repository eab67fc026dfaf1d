package control_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/pgservices"
	"holdfast/internal/tools/testkit"
)

func bareServices(b testing.TB, version int) (*pgservices.Services, backend) {
	pg := testkit.StartPostgres(b, version, "wal_keep_size=1GB", "synchronous_commit=off")
	admin, err := pgx.ParseConfig(pg.URL("postgres"))
	testkit.Must(b, err)
	services := pgservices.New(admin)
	b.Cleanup(services.Close)
	return services, openBackend(b, pg.DSN, node, epoch)
}

// BenchmarkSearch shows what the question of locks adds to a search for markers.
func BenchmarkSearch(b *testing.B) {
	for _, version := range []int{15, 18} {
		services, writer := bareServices(b, version)
		writer.run(b, "create table t (n int primary key, filler text)")
		for _, commits := range []int{100, 2000, 50000} {
			writer.run(b, "truncate t")
			from, err := services.Barrier(b.Context())
			testkit.Must(b, err)
			writer.run(b, fmt.Sprintf(`do $$ begin for i in 1..%d loop insert into t values (i, repeat('x', 100));
				perform pg_logical_emit_message(true, 'holdfast', concat(i, ' ', pg_current_xact_id())); commit; end loop; end $$`, commits))
			to, err := services.Barrier(b.Context())
			testkit.Must(b, err)
			for _, n := range [][2]int{{1, 0}, {1, 400}, {0, 400}} {
				b.Run(fmt.Sprintf("%d/commits=%d/tokens=%d/holders=%d", version, commits, n[0], n[1]), func(b *testing.B) {
					for b.Loop() {
						_, err := services.Search(b.Context(), control.Search{From: from, To: to, Tokens: []string{"1"}[:n[0]], Holders: make([]control.Holder, n[1])})
						testkit.Must(b, err)
					}
					b.ReportMetric(float64(to-from)/1e6, "MB")
				})
			}
		}
	}
}

func BenchmarkSeal(b *testing.B) {
	services, owner := bareServices(b, 18)
	for _, c := range [][2]int64{{1, 64}, {10, 1024}, {512, 64}, {4, control.MaxSpan}} {
		var reserved []control.Reservation
		for i := range c[0] {
			name := fmt.Sprint("s", c[0], "_", i)
			owner.run(b, "create sequence "+name+"; select nextval('"+name+"')")
			reserved = append(reserved, reservation(b, owner, name, c[1]))
		}
		b.Run(fmt.Sprintf("sequences=%d/span=%d", c[0], c[1]), func(b *testing.B) {
			for b.Loop() {
				testkit.Must(b, services.Seal(b.Context(), owner.id.Database, reserved))
			}
		})
	}
}
