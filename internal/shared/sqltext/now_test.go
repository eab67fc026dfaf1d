package sqltext

import (
	"strings"
	"testing"
)

func TestWhatMayMeanNow(t *testing.T) {
	const none, prose, time = 0, 1, 2
	for text, want := range map[string]int{
		"now": time, " NOW() ": time, "today 10:00 UTC": time, "today00:00": time, "00:00today": time, "tomorrow 9am": time, "tomorrow at 9:30 pm Japan": time,
		"America/Port-au-Prince, on monday, yesterday": time, "today EST5EDT dst": time, "[2020-01-01,now)": time, `{"at": "tomorrow"}`: time,
		`{"(1,\"now\")"}`: time, `(1,n"o"\w)`: time, `{n\ow}`: time, `(,"n"ow]`: time, `{"at": "\u006eow"}`: time, `{"at": "\tnow"}`: time, `{"a": "{\\now\t}"}`: time,
		`{"at": "today\tmon Cuba"}`: time, `(Cuba today m"o"n)`: time, `(m"on" Cuba today)`: time, "(some words, today, more words)": time, "\x01{\"at\": \"now\"}": time,
		"\x00\x00\x00\x01a\x00\x00\x00\x03now": time, "\x00\x00\x00\x41now" + strings.Repeat(" ", 62): time, "{" + strings.Repeat("a b,", 200) + "now}": time,
		"EST today": time, "today GB-Eire": time, "right now": prose, "buy now": prose, "today_count": prose, "now is the time": prose, "Well, now, that is news": prose, `{"title": "buy it now"}`: prose,
		"": none, "snow": none, "known": none, "nowhere": none, "todays": none, "no w": none, "\x00\x00\x00\x04snow": none,
	} {
		if mentions, may := MentionsNow([]byte(text)), MayBeNow([]byte(text)); mentions != (want >= prose) || may != (want == time) {
			t.Errorf("%q: mentioned %t, and may be a time %t", text, mentions, may)
		}
	}
	for text, want := range map[string]bool{
		`'now'`: true, `'{n\ow}'`: true, `E'{n\\ow}'`: true, `E'\x6eow'`: true, `U&'a'`: true, "'n'\n'ow'": true, "$a$today$a$": true, "N'now'": true,
		`E'a\tb'`: false, "'a'\n'b'": false, "'it''s\nsnow'": false,
	} {
		if s := (Scanner{Text: []byte(text)}); s.MayMeanNow(s.Code()) != want {
			t.Errorf("%s: want %t", text, want)
		}
	}
}
