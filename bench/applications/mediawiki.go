package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"time"
)

// MediaWiki's users log in, make and edit pages by its API, and view them.
var mediaWiki = program{
	name: "mediawiki", title: "MediaWiki", start: startMediaWiki,
	stored: `
		select comment_text, concat_ws(' ', rev_page, rev_id, extract(epoch from rev_timestamp)::bigint)
		from mediawiki.revision join mediawiki.revision_comment_temp on revcomment_rev = rev_id
		join mediawiki.comment on comment_id = revcomment_comment_id where comment_text like 'tok%'`,
	broken: `
		select format('page %s has the latest revision %s, which is not its own', page_id, page_latest)
		from mediawiki.page where not exists (select from mediawiki.revision where (rev_id, rev_page) = (page_latest, page_id))
		union all
		select format('revision %s has no text of its own', rev_id) from mediawiki.revision where not exists (
			select from mediawiki.slots join mediawiki.content on content_id = slot_content_id join mediawiki.text on content_address = 'tt:' || old_id
			where slot_revision_id = rev_id and content_sha1 = rev_sha1 and octet_length(old_text) = rev_len)`,
}

// mediaWikiSettings follow the installer's. Its limit on edits is meant for people.
const mediaWikiSettings = `
$wgPingback = false;
$wgUseInstantCommons = false;
$wgGroupPermissions['*']['noratelimit'] = true;
$wgCacheDirectory = __DIR__ . '/cache';
$wgShowExceptionDetails = true;
`

func startMediaWiki(ctx context.Context, s *site) (login, error) {
	root := s.tool("mediawiki")
	s.env = []string{"MW_INSTALL_PATH=" + root}
	if _, err := s.run(ctx, "php", root+"/maintenance/install.php", "--dbtype=postgres", "--dbserver="+s.db.Hostname(), "--dbport="+s.db.Port(),
		"--dbname="+s.name, "--dbuser="+s.name, "--dbpass="+s.password, "--confpath="+s.dir, "--server=http://"+s.listen, "--scriptpath=",
		"--skins=Vector", "--pass="+s.password, "Wiki", "Admin"); err != nil {
		return nil, err
	}
	settings, err := os.ReadFile(s.path("LocalSettings.php"))
	if err == nil {
		err = s.write("LocalSettings.php", string(settings)+mediaWikiSettings)
	}
	if err != nil {
		return nil, err
	}
	s.env = append(s.env, "MW_CONFIG_FILE="+s.path("LocalSettings.php"), fmt.Sprint("PHP_CLI_SERVER_WORKERS=", 2*s.bench.users))
	var pages shelf[string]
	return func(n int) (user, error) {
		name := fmt.Sprint("User", n)
		if _, err := s.run(ctx, "php", root+"/maintenance/createAndPromote.php", name, s.password); err != nil {
			return nil, err
		}
		u := &editor{browser: s.browser(ctx, http.Header{}), ledger: s.ledger, pages: &pages}
		return u.request, u.logIn(name, s.password)
	}, s.serve(ctx, "php", "-q", "-S", s.listen, "-t", root)
}

type editor struct {
	*browser
	ledger *ledger
	pages  *shelf[string]
	csrf   string
}

type wikiReply struct {
	Error struct{ Code, Info string }
	Query struct{ Tokens map[string]string }
	Edit  struct {
		PageID, NewRevID int
		NewTimestamp     time.Time
	}
}

func (u *editor) api(action string, form url.Values) (reply wikiReply, err error) {
	err = u.send(http.MethodPost, "/api.php?format=json&action="+action, form, &reply)
	if reply.Error.Code == "editconflict" {
		err = errConflict
	} else if reply.Error.Code != "" {
		err = fmt.Errorf("%s: %s", reply.Error.Code, reply.Error.Info)
	}
	return reply, err
}

func (u *editor) logIn(name, password string) error {
	reply, err := u.api("query", url.Values{"meta": {"tokens"}, "type": {"login"}})
	if err != nil {
		return err
	}
	if _, err := u.api("login", url.Values{"lgname": {name}, "lgpassword": {password}, "lgtoken": {reply.Query.Tokens["logintoken"]}}); err != nil {
		return err
	}
	reply, err = u.api("query", url.Values{"meta": {"tokens"}, "assert": {"user"}})
	u.csrf = reply.Query.Tokens["csrftoken"]
	return err
}

func (u *editor) request() error {
	token := newToken()
	page, ok := u.pages.pick()
	n := rand.N(100)
	if ok && n >= 60 {
		return u.get("/index.php?title=", page)
	}
	isNew := !ok || n < 15
	if isNew {
		page = "Page_" + token
	}
	link, _ := u.pages.pick()
	reply, err := u.api("edit", url.Values{"title": {page}, "text": {token + " is like [[" + link + "]]."}, "summary": {token}, "token": {u.csrf}})
	if err != nil {
		return err
	}
	u.ledger.saw(token, reply.Edit.PageID, reply.Edit.NewRevID, reply.Edit.NewTimestamp.Unix())
	if isNew {
		u.pages.add(page)
	}
	return nil
}
