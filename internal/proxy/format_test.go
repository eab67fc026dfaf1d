package proxy

import (
	"bytes"
	"encoding/gob"
	"os"
	"reflect"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/login"
	"holdfast/internal/tools/testkit"
)

// gob drops a renamed field in silence. The file is of handover.Format 2, and must never be written again.
func TestASavedLoginArrivesWhole(t *testing.T) {
	data, err := os.ReadFile("testdata/login-2.gob")
	testkit.Must(t, err)
	var got savedLogin
	testkit.Must(t, gob.NewDecoder(bytes.NewReader(data)).Decode(&got))
	want := savedLogin{
		User: "shop", Database: "app", Profile: "profile", Outset: control.Outset{RoleOID: 16390, DatabaseOID: 5}, Pass: "pass", SnapshotDefault: true,
		Credentials: login.PortableCredentials{ClientKey: [32]byte{1}, ServerKey: [32]byte{2}, MD5: "md5", Password: "password"},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("it reads as\n%+v, want\n%+v", got, want)
	}
}

// A new ShapeOf would fail every statement that an earlier release hands over.
func TestAStatementKeepsItsShape(t *testing.T) {
	description, err := (&pgproto3.RowDescription{Fields: []pgproto3.FieldDescription{{Name: []byte("n"), DataTypeOID: 23, DataTypeSize: 4}}}).Encode(nil)
	testkit.Must(t, err)
	if got := session.ShapeOf([]byte{0, 1, 0, 0, 0, 23}, description); got != 0xfbc218ee31057b91 {
		t.Errorf("it is %#x", got)
	}
}
