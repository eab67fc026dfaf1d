package operate

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/log"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"
	"github.com/jackc/pgx/v5"

	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

var picture = flag.String("picture", "", "let the status page's chart fill, and save a screenshot in this PNG `file`")

type browser struct {
	t   *testing.T
	ctx context.Context
}

// openBrowser fails the test on any script error, or breach of the page's security policy.
func openBrowser(t *testing.T, url string) browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.WSURLReadTimeout(testkit.Patience),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0)) // it does not start as root with one
	ctx, cancel := chromedp.NewExecAllocator(testkit.LongContext(t), options...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx, chromedp.WithListener(func(event any) {
		if e, ok := event.(*runtime.EventExceptionThrown); ok {
			t.Errorf("the page threw %v", e.ExceptionDetails)
		} else if e, ok := event.(*log.EventEntryAdded); ok && e.Entry.Source == "security" {
			t.Errorf("the browser says: %s", e.Entry.Text)
		}
	}))
	t.Cleanup(cancel)
	if err := chromedp.Do(ctx, chromedp.EmulateViewport(1200, 800, chromedp.EmulateScale(1.5)), chromedp.Navigate(url)); err != nil {
		t.Fatalf("%v; scripts/test installs Chromium", err)
	}
	return browser{t, ctx}
}

// sees waits for an element with that selector which holds the text.
func (b browser) sees(selector, text string) {
	b.t.Helper()
	testkit.Eventually(b.t, fmt.Sprintf("%s to hold %q", selector, text), func() error {
		got, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](fmt.Sprintf(`[...document.querySelectorAll(%q)].map(e => e.textContent).join("\n")`, selector)))
		if err == nil && !strings.Contains(got, text) {
			err = fmt.Errorf("it holds %q", got)
		}
		return err
	})
}

// dispatch runs short transactions and reads, on every proxy.
func dispatch(t *testing.T, c *testkit.Cluster) *load {
	const workers = 90
	run(t, testkit.Connect(t, c.DSN(0)), "create user dispatch password 'secret'", "create user tracking password 'secret'",
		"create table trucks as select id, 0 as miles from generate_series(0, 9999) id", "alter table trucks add primary key (id)", "grant all on trucks to public")
	writes := func(worker int) bool { return worker%5 < 2 }
	var conns []*pgx.Conn
	for i := range workers {
		user := map[bool]string{true: "dispatch", false: "tracking"}[writes(i)]
		conns = append(conns, testkit.Connect(t, dsn(t, c.DSN(i%c.Options.Proxies), user, "")))
	}
	return startLoad(t, workers, func(ctx context.Context, i int) error {
		truck := rand.IntN(100)*100 + i
		time.Sleep(rand.N(20 * time.Millisecond))
		if !writes(i) {
			_, err := conns[i].Exec(ctx, "select miles from trucks where id = $1", truck)
			return err
		}
		return pgx.BeginFunc(ctx, conns[i], func(tx pgx.Tx) error {
			_, err := tx.Exec(ctx, "update trucks set miles = miles + 1 where id = $1", truck)
			time.Sleep(10 * time.Millisecond)
			return err
		})
	})
}

func TestStatusPageFollowsAFailover(t *testing.T) {
	t.Parallel()
	c := testkit.StartCluster(t, local.Options{Proxies: 3})
	l := dispatch(t, c)
	old := c.PrimaryNode(t).Name
	b := openBrowser(t, c.Info().Proxies[0].HTTP)
	b.sees("#state", "Serving")
	b.sees(`.node[data-role="primary"]`, old)
	b.sees(".node.follower", "serves reads")
	b.sees("#pools td", "dispatch")
	b.sees("#proxies td", "proxy3")
	if l.advance(1000); *picture != "" {
		time.Sleep(48 * time.Second)
	}

	open := testkit.Connect(t, c.DSN(0))
	run(t, open, "begin", "update trucks set miles = 1 where id = 99")
	testkit.Must(t, c.Hold(old))
	testkit.Must(t, c.Kill(old))
	run(t, open, "commit")
	winner := c.PrimaryNode(t).Name
	b.sees(`.node[data-role="primary"]`, winner)
	b.sees("#failovers", old+" → "+winner)
	b.sees("#traffic text", winner+" took over")
	b.sees(".node.detached", old)
	b.sees("#outcomes div:has(.good)", "carried over unseen")
	shows(t, console(t, c), "show failovers", "old_primary="+old, "new_primary="+winner)
	if *picture != "" {
		time.Sleep(14 * time.Second)
		png, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		testkit.Must(t, err)
		testkit.Must(t, os.WriteFile(*picture, png, 0o644))
	}
	testkit.Must(t, c.Release(old))
	b.sees(".node.follower:not(.detached)", old)
	l.advance(1000)
	l.stop()

	const markup = "<img src=x><b>bold"
	run(t, testkit.Connect(t, c.DSN(0)), `create user "`+markup+`" password 'secret'`)
	testkit.Connect(t, dsn(t, c.DSN(0), markup, ""))
	b.sees("#pools td", markup)

	testkit.Must(t, c.Hold("proxy1"))
	testkit.Must(t, c.Kill("proxy1"))
	b.sees("#state", "does not answer")
}
