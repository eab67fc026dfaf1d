package oversight

import "time"

// Account is whom requests are counted for.
type Account struct{ Database, User string }

// Usage is an Account's.
type Usage struct {
	Requests uint64
	Took     time.Duration
}

// Add counts requests that have gone with another.
func (u *Usage) Add(requests int) { u.Requests += uint64(requests) }

// Accounts outlive their pools, so that the counts only grow. The zero value is ready.
type Accounts struct{ usage map[Account]*Usage }

// Of returns where to count.
func (a *Accounts) Of(database, user string) *Usage {
	const most = 1000
	key := Account{database, user}
	if a.usage == nil {
		a.usage = map[Account]*Usage{}
	}
	if len(a.usage) >= most && a.usage[key] == nil {
		key = Account{"(others)", "(others)"}
	}
	if a.usage[key] == nil {
		a.usage[key] = &Usage{}
	}
	return a.usage[key]
}

// All yields them in no order.
func (a *Accounts) All(yield func(Account, Usage) bool) {
	for key, u := range a.usage {
		if !yield(key, *u) {
			return
		}
	}
}

func (a *Accounts) clone() Accounts {
	all := Accounts{make(map[Account]*Usage, len(a.usage))}
	for key, u := range a.All {
		all.usage[key] = &u
	}
	return all
}
