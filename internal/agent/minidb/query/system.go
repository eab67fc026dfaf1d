package query

import (
	"strconv"
	"strings"

	"holdfast/internal/agent/minidb/sqlerr"
	"holdfast/internal/agent/minidb/store"
	"holdfast/internal/agent/minidb/value"
	"holdfast/internal/shared/wire"
)

// inquiry defines a function without arguments that reads the session.
func inquiry(form string, varies variability, read func(*Context) value.Value) {
	define(form, varies, 0, func(c *Context, _ arguments) value.Value { return read(c) })
}

func defineSessionFunctions() {
	for _, name := range []string{"current_user", "current_role", "session_user", "user"} {
		inquiry(name+"() name", withStatement, func(c *Context) value.Value { return value.String(c.User) })
	}
	for _, name := range []string{"current_database", "current_catalog"} {
		inquiry(name+"() name", withStatement, func(c *Context) value.Value { return value.String(c.Database) })
	}
	inquiry("current_schema() name", withStatement, func(*Context) value.Value { return value.String("public") })
	inquiry("getdatabaseencoding() name", withStatement, func(c *Context) value.Value { return value.String(c.Settings.Get("server_encoding")) })
	inquiry("version() text", withStatement, func(c *Context) value.Value { return value.String("PostgreSQL " + c.Settings.Get("server_version")) })
	inquiry("inet_server_port() int4", withStatement, func(c *Context) value.Value { return value.Int4.Parse(c, c.Settings.Get("port")) })
	inquiry("pg_backend_pid() int4", withStatement, func(c *Context) value.Value { return value.Int(int64(c.Txn.Session)) })
	inquiry("pg_my_temp_schema() oid", withStatement, func(*Context) value.Value { return value.Int(0) }) // no session can have one

	// Reading a setting varies always, because set_config may change it within the statement.
	currentSetting := func(c *Context, a arguments) value.Value {
		if text, ok := c.Settings.Lookup(a[0].S); ok || len(a) > 1 && a[1].True() {
			return value.Value{S: text, Valid: ok}
		}
		return value.String(c.Settings.Get(a[0].S))
	}
	define("current_setting(text) text", always, personal, currentSetting)
	define("current_setting(text, bool) text", always, personal, currentSetting)
	define("set_config(text, text, bool) text", always, personal|takesNull, func(c *Context, a arguments) value.Value {
		if !a[0].Valid {
			sqlerr.Raise("22004", "SET requires parameter name")
		}
		var text *string
		if a[1].Valid {
			text = &a[1].S
		}
		c.Settings.Set(a[0].S, text, a[2].True())
		return value.String(c.Settings.Get(a[0].S))
	})
	define("to_regclass(text) regclass", withStatement, 0, func(c *Context, a arguments) value.Value {
		if r := c.relationNamed(a[0].S); r != nil {
			return value.Int(int64(r.OID))
		}
		return value.Null
	})
	// The only schema is always on the search path. ORMs ask this before they create a table.
	define("pg_table_is_visible(oid) bool", withStatement, 0, func(c *Context, a arguments) value.Value {
		for _, r := range c.Txn.Relations() {
			if int64(r.OID) == a[0].N {
				return value.Boolean(true)
			}
		}
		return value.Null
	})
	inquiry("pg_current_snapshot() text", withStatement, func(c *Context) value.Value { return value.String(strconv.FormatUint(c.Txn.Horizon(), 10)) })
	for name, t := range map[string]string{"pg_current_xact_id": "xid8", "txid_current": "int8"} {
		inquiry(name+"() "+t, always, func(c *Context) value.Value { return value.Int(int64(c.Txn.XID(true))) })
		inquiry(name+"_if_assigned() "+t, always, func(c *Context) value.Value {
			xid := c.Txn.XID(false)
			return value.Value{N: int64(xid), Valid: xid != 0}
		})
	}
}

// sequence finds a sequence. If action is given, it is about to be changed.
func (c *Context) sequence(oid value.Value, action string) *store.Relation {
	r := c.Txn.ByOID(uint32(oid.N))
	if r != nil && action != "" {
		c.RequireWritable(action)
		c.Txn.LockName(r.Name, store.Shared)
		r = c.Txn.ByOID(r.OID)
	}
	if r == nil {
		sqlerr.Raise("42P01", "relation with OID %d does not exist", oid.N)
	} else if r.Sequence == nil {
		sqlerr.Raise("42809", `"%s" is not a sequence`, r.Name)
	}
	if c.currval == nil {
		c.currval = map[uint32]int64{}
	}
	return r
}

func defineSequenceFunctions() {
	define("nextval(regclass) int8", always, 0, func(c *Context, a arguments) value.Value {
		r := c.sequence(a[0], "nextval()")
		c.currval[r.OID], c.lastSequence = c.Txn.Nextval(r), r.OID
		return value.Int(c.currval[r.OID])
	})
	define("currval(regclass) int8", always, personal, func(c *Context, a arguments) value.Value {
		r := c.sequence(a[0], "")
		n, ok := c.currval[r.OID]
		if !ok {
			sqlerr.Raise("55000", `currval of sequence "%s" is not yet defined in this session`, r.Name)
		}
		return value.Int(n)
	})
	define("lastval() int8", always, personal, func(c *Context, _ arguments) value.Value {
		if c.Txn.ByOID(c.lastSequence) == nil {
			sqlerr.Raise("55000", "lastval is not yet defined in this session")
		}
		return value.Int(c.currval[c.lastSequence])
	})
	define("pg_sequence_last_value(regclass) int8", always, 0, func(c *Context, a arguments) value.Value {
		return c.Txn.LastValue(c.sequence(a[0], ""))
	})
	// Every user has every privilege.
	define("has_sequence_privilege(oid, text) bool", withStatement, 0, func(c *Context, a arguments) value.Value {
		if c.Txn.ByOID(uint32(a[0].N)) == nil {
			return value.Null
		}
		c.sequence(a[0], "")
		return value.Boolean(true)
	})
	setval := func(c *Context, a arguments) value.Value {
		r, n := c.sequence(a[0], "setval()"), a[1].N
		if n < r.Sequence.Min || n > r.Sequence.Max {
			sqlerr.Raise("22003", `setval: value %d is out of bounds for sequence "%s" (%d..%d)`, n, r.Name, r.Sequence.Min, r.Sequence.Max)
		}
		if len(a) == 2 || a[2].True() {
			c.currval[r.OID] = n
		} else {
			n -= r.Sequence.Increment
		}
		c.Txn.Setval(r, n)
		return a[1]
	}
	define("setval(regclass, int8) int8", always, personal, setval)
	define("setval(regclass, int8, bool) int8", always, personal, setval)
}

func advisoryKey(a arguments) store.Key {
	if len(a) == 2 {
		return store.AdvisoryKey(a[0].N<<32|int64(uint32(a[1].N)), 2)
	}
	return store.AdvisoryKey(a[0].N, 1)
}

func defineLockFunctions() {
	for _, args := range []string{"(int8)", "(int4, int4)"} {
		for suffix, sharing := range map[string]store.Mode{"": 0, "_shared": store.Shared} {
			for infix, scope := range map[string]store.Mode{"": store.ForSession, "_xact": 0} {
				name := "advisory" + infix + "_lock" + suffix + args
				define("pg_"+name+" void", always, personal, func(c *Context, a arguments) value.Value {
					c.Txn.Lock(advisoryKey(a), sharing|scope)
					return void
				})
				define("pg_try_"+name+" bool", always, personal, func(c *Context, a arguments) value.Value {
					return value.Boolean(c.Txn.Lock(advisoryKey(a), sharing|scope|store.NoWait))
				})
			}
			define("pg_advisory_unlock"+suffix+args+" bool", always, personal, func(c *Context, a arguments) value.Value {
				held := c.Txn.Unlock(advisoryKey(a), sharing|store.ForSession)
				if !held {
					c.Notify(wire.SeverityWarning, "01000", "you don't own that lock")
				}
				return value.Boolean(held)
			})
		}
	}
	define("pg_advisory_unlock_all() void", always, personal, func(c *Context, _ arguments) value.Value {
		c.Txn.UnlockAll()
		return void
	})
}

func (c *Context) requirePrimary() {
	if !c.Store.Writable() {
		sqlerr.Raise("55000", "recovery is in progress")
	}
}

func defineServerFunctions() {
	inquiry("pg_is_in_recovery() bool", always, func(c *Context) value.Value { return value.Boolean(!c.Store.Writable()) })
	// PostgreSQL gives a record, or NULL if replay is not fed by a receiver. A standby here has no other source.
	inquiry("pg_stat_get_wal_receiver() bool", always, func(c *Context) value.Value {
		if c.Store.Writable() {
			return value.Null
		}
		return value.Boolean(true)
	})
	for name, read := range map[string]func(*store.Store) uint64{
		"pg_current_wal_lsn":        func(s *store.Store) uint64 { return s.Log.Flushed.Load() },
		"pg_current_wal_flush_lsn":  func(s *store.Store) uint64 { return s.Log.Flushed.Load() },
		"pg_current_wal_insert_lsn": func(s *store.Store) uint64 { return s.Log.End() },
		"pg_last_wal_receive_lsn":   func(s *store.Store) uint64 { return s.Log.Flushed.Load() },
		"pg_last_wal_replay_lsn":    func(s *store.Store) uint64 { return s.Visible.Load() },
	} {
		inquiry(name+"() pg_lsn", always, func(c *Context) value.Value {
			if strings.HasPrefix(name, "pg_current") {
				c.requirePrimary()
			} else if history := c.Store.History(); c.Store.Writable() { // frozen at the promotion
				return value.Int(int64(history[len(history)-1].Start))
			}
			return value.Int(int64(read(c.Store)))
		})
	}
	define("pg_logical_emit_message(bool, text, text) pg_lsn", always, personal, func(c *Context, a arguments) value.Value {
		sqlerr.RefuseIf(!a[0].True(), "messages outside a transaction")
		c.Txn.Emit(a[1].S, a[2].S)
		return value.Int(int64(c.Store.Log.End()))
	})
	for name, terminate := range map[string]bool{"pg_cancel_backend": false, "pg_terminate_backend": true} {
		define(name+"(int4) bool", always, personal, func(c *Context, a arguments) value.Value {
			return value.Boolean(c.signal(a[0].N, terminate))
		})
	}
	define("pg_stat_get_backend_pid(int4) int4", always, personal, func(_ *Context, a arguments) value.Value { return a[0] })
	define("pg_stat_get_backend_start(int4) timestamptz", always, personal, func(c *Context, a arguments) value.Value {
		for _, session := range c.Host.Activity() {
			if int64(session.PID) == a[0].N {
				return value.Instant(session.Started)
			}
		}
		return value.Null
	})
	define("pg_reload_conf() bool", always, personal, func(c *Context, _ arguments) value.Value {
		c.Host.Reload()
		return value.Boolean(true)
	})
}
