// Package httpjson makes and answers calls whose requests and replies are JSON.
package httpjson

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/http"
)

// MaxRequestSize bounds the body of a call.
const MaxRequestSize = 16 << 20

// Refusal is an answer with another status than the caller hoped for.
type Refusal struct {
	Status int
	Text   string
}

func (r *Refusal) Error() string { return r.Text }

// RefusalOf reads the reason that a response gives.
func RefusalOf(response *http.Response) *Refusal {
	text, _ := io.ReadAll(io.LimitReader(response.Body, 4096)) // the status will do
	return &Refusal{response.StatusCode, cmp.Or(string(bytes.TrimSpace(text)), response.Status)}
}

// Call sends request, unless that is nil, and fills in reply. Any status but 200 gives a *Refusal.
func Call(ctx context.Context, client *http.Client, method, url string, request, reply any) (err error) {
	var body []byte
	if request != nil {
		if body, err = json.Marshal(request); err != nil {
			return err
		}
	}
	r, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := client.Do(r)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return RefusalOf(response)
	}
	if body, err = io.ReadAll(response.Body); err != nil {
		return err
	}
	return json.Unmarshal(body, reply)
}

// Handle answers the POSTs to a path. An error goes out as text, with the status that statusOf gives it.
func Handle[Request, Reply any](mux *http.ServeMux, path string, statusOf func(error) int, answer func(context.Context, Request) (Reply, error)) {
	mux.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
		var request Request
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, MaxRequestSize)).Decode(&request); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		reply, err := answer(r.Context(), request)
		if err != nil {
			http.Error(w, err.Error(), statusOf(err))
			return
		}
		_ = json.NewEncoder(w).Encode(reply) // the caller has gone
	})
}
