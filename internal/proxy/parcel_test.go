package proxy

import (
	"bytes"
	"encoding/gob"
	"os"
	"reflect"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/login"
	"holdfast/internal/tools/testkit"
)

// formatOne is what testdata/parcel-1.gob holds. That file is as the first
// release wrote it, and must never be written again.
func formatOne(t *testing.T) *parcel {
	description, err := (&pgproto3.RowDescription{Fields: []pgproto3.FieldDescription{{Name: []byte("n"), DataTypeOID: 23, DataTypeSize: 4}}}).Encode(nil)
	testkit.Must(t, err)
	types := []byte{0, 1, 0, 0, 0, 23}
	return &parcel{
		User: "shop", Database: "app", Profile: "profile", PID: 1 << 30, Secret: 7, Address: "192.0.2.9:4000", Age: time.Hour, SnapshotDefault: true,
		Credentials: login.PortableCredentials{ClientKey: [32]byte{1}, ServerKey: [32]byte{2}, MD5: "md5", Password: "password"},
		Unsent:      []byte("Z\x00\x00\x00\x05I"),
		State: session.Portable{
			Startup: []string{"application_name", "shop"}, Settings: []string{"app.name", "caf\xe9", "application_name", "shop"},
			Parameters: [][]string{{"client_encoding", "SQL_ASCII"}, {"client_encoding", "UTF8"}, {"client_encoding", "LATIN1"}}, Greeted: 1, Told: 2,
			Statements: []session.PortableStatement{
				{Name: "next", Text: []byte("select $1 + 1 as n"), Types: types, Parsed: 1, Shape: session.ShapeOf(types, description), Alias: "holdfast.1"},
				{Name: "by_sql", Text: []byte("prepare by_sql as select 1"), SQL: true, Parsed: 2},
			},
			Sequences: map[uint32]string{session.Lastval: "5", 16384: session.Lost},
		},
	}
}

// gob drops a renamed field in silence, and a new ShapeOf would fail every moved statement.
func TestSessionOfTheFirstFormatArrivesWhole(t *testing.T) {
	data, err := os.ReadFile("testdata/parcel-1.gob")
	testkit.Must(t, err)
	got := new(parcel)
	testkit.Must(t, gob.NewDecoder(bytes.NewReader(data)).Decode(got))
	if want := formatOne(t); !reflect.DeepEqual(got, want) {
		t.Errorf("it reads as\n%+v, want\n%+v", got, want)
	}
}

func TestAParcelWithNoOutsetGivesTheOIDsOfItsProfile(t *testing.T) {
	for profile, want := range map[string][2]uint32{"16390/f/5/-77": {16390, 5}, "10/t/16384": {10, 16384}, "7012345": {}, "profile": {}} {
		p := parcel{Profile: profile}
		p.fillOutset()
		if got := [2]uint32{p.Outset.RoleOID, p.Outset.DatabaseOID}; got != want {
			t.Errorf("%s gives %v, want %v", profile, got, want)
		}
	}
}
