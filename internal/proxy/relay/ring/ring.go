// Package ring has a queue that allocates nothing in steady use.
package ring

// Queue grows as needed and reuses its memory.
type Queue[T any] struct {
	items       []T // its length is a power of two
	head, count int
}

func (q *Queue[T]) Len() int    { return q.count }
func (q *Queue[T]) At(i int) *T { return &q.items[(q.head+i)&(len(q.items)-1)] }
func (q *Queue[T]) Front() *T   { return q.At(0) }

func (q *Queue[T]) Push() *T {
	if q.count == len(q.items) {
		items := make([]T, max(16, 2*q.count))
		for i := range q.count {
			items[i] = *q.At(i)
		}
		q.items, q.head = items, 0
	}
	q.count++
	return q.At(q.count - 1)
}

func (q *Queue[T]) Pop() T {
	var zero T
	item := *q.Front()
	*q.Front() = zero
	q.head++
	if q.count--; q.count == 0 && len(q.items) > 1024 {
		q.items = nil
	}
	return item
}
