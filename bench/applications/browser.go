package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/url"
)

// A browser is one user's HTTP client. It follows no redirect.
type browser struct {
	ctx    context.Context
	client http.Client
	base   *url.URL
	header http.Header
}

func (s *site) browser(ctx context.Context, header http.Header) *browser {
	jar, _ := cookiejar.New(nil) // it never fails
	return &browser{ctx: ctx, base: &url.URL{Scheme: "http", Host: s.listen}, header: header, client: http.Client{
		Jar: jar, Timeout: requestLimit,
		// On a reused connection, Go would repeat a request that failed.
		Transport:     &http.Transport{DisableKeepAlives: true},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

type response struct {
	status   int
	location string
}

// call sends a form if body is url.Values, and else JSON. It decodes the answer into reply, if that is not nil.
func (b *browser) call(method, path string, body, reply any) (r response, err error) {
	kind, sent := "application/json", []byte(nil)
	if form, ok := body.(url.Values); ok {
		kind, sent = "application/x-www-form-urlencoded", []byte(form.Encode())
	} else if body != nil {
		if sent, err = json.Marshal(body); err != nil {
			return r, err
		}
	}
	request, err := http.NewRequestWithContext(b.ctx, method, b.base.String()+path, bytes.NewReader(sent))
	if err != nil {
		return r, err
	}
	request.Header = b.header.Clone()
	request.Header.Set("Content-Type", kind)
	answer, err := b.client.Do(request)
	if err != nil {
		return r, err
	}
	defer answer.Body.Close()
	r = response{answer.StatusCode, answer.Header.Get("Location")}
	text, err := io.ReadAll(answer.Body)
	if r.status >= http.StatusBadRequest {
		return r, fmt.Errorf("%s %s: %s: %.200s", method, path, answer.Status, text)
	}
	if err == nil && reply != nil {
		if err = json.Unmarshal(text, reply); err != nil {
			err = fmt.Errorf("%s %s: %w: %.200s", method, path, err, text)
		}
	}
	return r, err
}

func (b *browser) send(method, path string, body, reply any) error {
	_, err := b.call(method, path, body, reply)
	return err
}

func (b *browser) get(path ...any) error {
	return b.send(http.MethodGet, fmt.Sprint(path...), nil, nil)
}

type object = map[string]any
