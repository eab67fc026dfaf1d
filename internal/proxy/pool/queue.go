package pool

import (
	"slices"
	"sort"
	"time"
)

// queue is requests in the order of their places.
type queue struct {
	items []*Request // from head on
	head  int

	limit          int // on its length, while it is overloaded
	served         int // since the time below
	since, movedAt time.Duration
	throughput     rate
}

func (q *queue) all() []*Request { return q.items[q.head:] }
func (q *queue) len() int        { return len(q.items) - q.head }

func (q *queue) first() *Request {
	if q.len() == 0 {
		return nil
	}
	return q.items[q.head]
}

func (q *queue) push(r *Request) {
	if q.head > q.len() {
		q.items, q.head = slices.Delete(q.items, 0, q.head), 0
	}
	all, at := q.all(), q.len()
	if at > 0 && all[at-1].Place > r.Place {
		at = sort.Search(at, func(i int) bool { return all[i].Place > r.Place })
	}
	q.items, r.queue = slices.Insert(q.items, q.head+at, r), q
}

// Cancel takes the request out of its queue, if it is in one, and returns it.
func (r *Request) Cancel() *Request {
	if q := r.queue; q != nil {
		all := q.all()
		if all[0] != r {
			at := sort.Search(len(all), func(i int) bool { return all[i].Place >= r.Place })
			at += slices.Index(all[at:], r)
			copy(all[1:at+1], all[:at])
		}
		all[0], r.queue, q.head = nil, nil, q.head+1
	}
	return r
}

// over reports whether the queue is too long, with so many more in it.
func (q *queue) over(more int) bool {
	return q.limit > 0 && q.len()+more > q.limit
}

// setLimit holds a queue that has moved steadily, and still takes half of the timeout, to what it
// serves in a quarter. One that does not move may only be behind a lock or an outage.
func (q *queue) setLimit(now, timeout time.Duration) {
	stood := now-q.movedAt > timeout/10
	if stood || q.len() <= q.limit/2 {
		q.limit = 0
	}
	if r := q.oldest(); r == nil || stood || now-r.queuedAt < timeout/16 {
		q.since, q.served = now, 0
	} else if now-max(r.queuedAt, q.since) > timeout/2 {
		q.limit = max(1, int(float64(q.served)*float64(timeout/4)/float64(now-q.since)))
		q.since, q.served = now, 0
	}
}

// oneTooMany returns the oldest request of a queue that is too long, of those that may be refused, or nil.
func (q *queue) oneTooMany() *Request {
	for i := 0; q.over(-i); i++ {
		if r := q.all()[i]; !r.Begun {
			return r
		}
	}
	return nil
}

// oldest passes those that have only just come, and are first because they go on with earlier work.
func (q *queue) oldest() *Request {
	for _, r := range q.all() {
		if !r.Begun {
			return r
		}
	}
	return nil
}
