package session

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"holdfast/internal/proxy/checkpoint"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

type savedSession struct {
	State
	t        *testing.T
	arena    *checkpoint.Arena
	source   *checkpoint.Source
	slot     *checkpoint.Slot
	saver    Saver
	restorer *Restorer
}

func newSavedSession(t *testing.T) *savedSession {
	memory := make([]byte, 16<<20)
	s := &savedSession{t: t, arena: checkpoint.NewArena(memory, func([]byte) {})}
	analyzer, err := effects.NewAnalyzer(effects.BuildCatalog(nil, nil, nil))
	if err == nil {
		s.source, err = checkpoint.NewSource(memory)
	}
	if err != nil {
		t.Fatal(err)
	}
	s.slot, s.restorer, s.Greeted = s.arena.NewSlot(), NewRestorer(analyzer), reporting("UTF8")
	s.Told = s.Greeted
	return s
}

func reporting(encoding string) *Parameters {
	return NewParameters(new(unflatten([]string{"client_encoding", encoding})))
}

func (s *savedSession) save() {
	s.saver.Save(s.slot, &Values{&s.Startup, &s.Settings, s.Greeted, s.Told, s.Told, &s.Statements, s.Sequences, s.Unknown})
	s.Statements.Forget()
	s.slot.Commit(nil)
	s.arena.EndTurn()
}

// describe leaves out what differs between processes.
func describe(s *State) string {
	lines := []string{fmt.Sprint(flatten(&s.Startup), flatten(&s.Settings), s.Greeted.Hash, s.Told.Hash, s.Sequences, s.Unknown)}
	for _, st := range s.Portable().Statements {
		parsed := s.Statements.Get([]byte(st.Name)).Parsed.Hash
		results := s.Statements.Get([]byte(st.Name)).ResultTypes()
		st.Alias, st.Parsed, st.Results = fmt.Sprint(st.Alias != ""), 0, nil
		lines = append(lines, fmt.Sprint(st, parsed, results))
	}
	slices.Sort(lines)
	return strings.Join(lines, "\n")
}

func TestTheLogAlwaysReadsAsTheSession(t *testing.T) {
	s, random := newSavedSession(t), rand.New(rand.NewPCG(3, 4))
	for step := range 3000 {
		name, value := fmt.Sprint("app.n", random.IntN(40)), fmt.Sprint("caf\xe9", step)
		switch random.IntN(12) {
		case 0:
			s.Settings.Delete(name)
		case 1:
			s.Startup.Set(name, value)
		case 2:
			s.Settings.Merge(&s.Startup)
		case 3:
			s.Sequences.Set(uint32(random.IntN(3)), fmt.Sprint(random.IntN(3)))
		case 4:
			s.Told, s.Unknown = reporting([]string{"UTF8", "LATIN1"}[step%2]), []string{name}[:step%2]
		case 5:
			s.Statements.Put([]string{"", name}[step%2], nil)
		case 6, 7:
			st := &Statement{
				Text: fmt.Append(nil, "select ", step%5), Source: []byte("select 1"), Types: []byte{0, 0}, Parsed: s.Told, SQL: step%3 == 0,
				Quiet: s.Startup.Clone(), Made: int64(step), Within: []byte("within"), Columns: []byte("columns"),
			}
			if st.Describe(st.Types, wire.AppendText(nil, wire.RowDescription, "\x00\x01n\x00tttttt\x00\x00\x00\x17ssmmmmf")); step%2 == 1 {
				st.Share(0)
			}
			s.Statements.Put([]string{"", name}[step%2], st)
		case 8:
			s.Settings = s.Settings.Only(func(other string) bool { return other != name })
		default:
			s.Settings.Set(name, value)
		}
		s.save()
		saved, err := s.source.Read(s.slot.Cell())
		if err != nil {
			t.Fatal(err)
		}
		if got, err := s.restorer.Load(saved, nil); err != nil {
			t.Fatal(err)
		} else if describe(got.State) != describe(&s.State) {
			t.Fatalf("after step %d it reads as\n%s\nwant\n%s", step, describe(got.State), describe(&s.State))
		}
	}
}

func TestOneSettingIsLoggedWithoutTheRest(t *testing.T) {
	s := newSavedSession(t)
	for i := range 256 {
		s.Settings.Set(fmt.Sprint("app.n", i), "value")
	}
	s.save()
	all := s.slot.Len(checkpoint.State)
	s.save()
	s.Settings.Set("app.n7", "other")
	s.save()
	if more := s.slot.Len(checkpoint.State) - all; more <= 0 || more > all/25 {
		t.Errorf("it took %d bytes, and all of them %d", more, all)
	}
}

// A field that is added to these is lost in a crash or an upgrade, unless saved.go has it too.
func TestEveryFieldIsSaved(t *testing.T) {
	for kind, fields := range map[reflect.Type]int{reflect.TypeFor[State](): 7, reflect.TypeFor[PortableStatement](): 13} {
		if kind.NumField() != fields {
			t.Errorf("%v has %d fields, of which %d are saved", kind, kind.NumField(), fields)
		}
	}
}
