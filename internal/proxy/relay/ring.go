package relay

// ring is a queue that grows as needed and reuses its memory.
type ring[T any] struct {
	items       []T // its length is a power of two
	head, count int
}

func (q *ring[T]) len() int    { return q.count }
func (q *ring[T]) at(i int) *T { return &q.items[(q.head+i)&(len(q.items)-1)] }
func (q *ring[T]) front() *T   { return q.at(0) }

func (q *ring[T]) push() *T {
	if q.count == len(q.items) {
		items := make([]T, max(16, 2*q.count))
		for i := range q.count {
			items[i] = *q.at(i)
		}
		q.items, q.head = items, 0
	}
	q.count++
	return q.at(q.count - 1)
}

func (q *ring[T]) pop() T {
	var zero T
	item := *q.front()
	*q.front() = zero
	q.head++
	if q.count--; q.count == 0 && len(q.items) > 1024 {
		q.items = nil
	}
	return item
}
