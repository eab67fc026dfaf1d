package relay

import (
	"maps"
	"reflect"
	"strings"
	"testing"
	"time"

	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/proxy/relay/dialogue"
	"holdfast/internal/proxy/relay/doom"
	"holdfast/internal/proxy/relay/expiry"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/takeover"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/wire"
)

// These tests hold the tables of fates to the code.

// declared returns the fates by "type.field".
func declared(t *testing.T) map[string]fate {
	all := map[string]fate{}
	for _, group := range fates {
		for part := range strings.SplitSeq(group.fields, ";") {
			owner, names, _ := strings.Cut(strings.TrimSpace(part), ":")
			owner, _, _ = strings.Cut(owner, "[")
			for name := range strings.FieldsSeq(names) {
				if _, twice := all[owner+"."+name]; twice {
					t.Errorf("%s.%s is declared twice", owner, name)
				}
				all[owner+"."+name] = group.fate
			}
		}
		for carrier := range strings.FieldsSeq(group.note) {
			if _, has := reflect.TypeFor[takeover.Inherited]().FieldByNameFunc(func(name string) bool { return strings.EqualFold(name, carrier) }); !has && group.fate == summedUp {
				t.Errorf("a checkpoint has no %s", carrier)
			}
		}
	}
	return all
}

// opened lets a field that is not exported be read and set.
func opened(v reflect.Value) reflect.Value {
	return reflect.NewAt(v.Type(), v.Addr().UnsafePointer()).Elem()
}

// fieldOf takes a field of Session, or of work or what that embeds.
func fieldOf(s *Session, field string) reflect.Value {
	owner, name, _ := strings.Cut(field, ".")
	if owner == "Session" {
		field := reflect.ValueOf(s).Elem().FieldByName(name)
		if isHandle(field.Type()) {
			field = field.Field(0)
		}
		return opened(field)
	}
	if part, has := map[string]any{"Doom": &s.doom, "Request": &s.request, "Loss": &s.w.lost}[owner]; has {
		return opened(reflect.ValueOf(part).Elem().FieldByName(name))
	}
	return opened(reflect.ValueOf(s.w).Elem().FieldByName(name))
}

// isHandle reports whether a type is only a pointer that its package has hidden. It has one fate, as any pointer does.
func isHandle(t reflect.Type) bool {
	return t.Kind() == reflect.Struct && t.NumField() == 1 && t.Field(0).Anonymous && t.Field(0).Type.Kind() == reflect.Pointer
}

func content(v reflect.Value) any {
	if settings, is := v.Interface().(session.Settings); is {
		return maps.Collect(settings.All())
	}
	return v.Interface()
}

func TestEveryFieldOfASessionHasAFate(t *testing.T) {
	all, met := declared(t), map[string]bool{}
	var walk func(reflect.Type)
	walk = func(owner reflect.Type) {
		for i := range owner.NumField() {
			name, part := strings.Split(owner.Name(), "[")[0]+"."+owner.Field(i).Name, owner.Field(i).Type
			if met[name] {
				continue
			}
			if met[name] = true; part == reflect.TypeFor[*work]() {
				part = part.Elem()
			}
			hasParts := part.Kind() == reflect.Struct && strings.HasPrefix(part.PkgPath(), reflect.TypeFor[Session]().PkgPath()) && !isHandle(part)
			if fate, has := all[name]; !has || hasParts != (fate == byItsParts) {
				t.Errorf("say in its owner's table of fates what becomes of %s when a worker dies", name)
			}
			if hasParts {
				walk(part)
			}
		}
	}
	walk(reflect.TypeFor[Session]())
	for name := range all {
		if !met[name] {
			t.Errorf("%s has a fate, and is no field", name)
		}
	}
}

func TestKeptFieldsSurvive(t *testing.T) {
	w := newSimulation(t, 1, 2)
	c := w.newClient().keep()
	w.want("the scene", c.query("set app.tenant = '1'")+c.query("begin"), "")
	old, e := c.s, &wire.Error{Code: failure.CodeSerialization, Cause: string(replay.WorkerDied)}
	old.startup.Set("app.tenant", "2")
	old.address, old.unknown, old.doom, old.unheard = "somewhere", []string{"app.tenant"}, doom.Inherited(e, nil), &dialogue.Unheard{Shape: "s", Start: []byte("s"), Loss: e}
	old.request = dialogue.InheritedRequest(true, true)
	old.w.cursor = dialogue.Restored(old.w.Pos(), true, block.Restored(old.w.Status(), true, true, old.w.OpenedBy(), &block.Savepoint{Name: "a"}), old.w.Script)
	old.w.lost = block.Inherited(&old.w.Client, nil, true, true)
	old.startKeeping()
	c.checkpoint()

	before := map[string]any{}
	for name, fate := range declared(t) {
		if fate != keptAsIs {
			continue
		}
		if before[name] = content(fieldOf(old, name)); fieldOf(old, name).IsZero() {
			t.Errorf("the scene does not set %s", name)
		}
	}
	w.now += time.Second
	c.onArrival = func() {
		for name, want := range before {
			if got := content(fieldOf(c.s, name)); !reflect.DeepEqual(got, want) {
				t.Errorf("%s was %+v, and is %+v", name, want, got)
			}
			delete(before, name)
		}
	}
	c.inherit()
	w.want("fields that were not compared", len(before), 0)
}

func TestWhatCannotBeKeptEndsItsSession(t *testing.T) {
	for name, fate := range declared(t) {
		if fate != endsIt {
			continue
		}
		w := newSimulation(t, 1, 2)
		c := w.newClient().keep()
		w.want("it may move without "+name, c.s.mayMove(), true)
		field := fieldOf(c.s, name)
		if field.Kind() == reflect.Pointer {
			field.Set(reflect.New(field.Type().Elem()))
		} else {
			field.SetUint(1)
		}
		w.want("it may move with "+name, c.s.mayMove(), false)
		c.checkpoint()
		field.SetZero()
		c.inherit()
		w.wait(2 * expiry.DoomDelay)
		w.want("it has ended for "+name, c.s.closed, true)
	}
}
