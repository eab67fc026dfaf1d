package doom

import (
	"testing"

	"holdfast/internal/shared/wire"
)

func TestWhichCauseASessionIsTold(t *testing.T) {
	first, second := &wire.Error{Message: "first"}, &wire.Error{Message: "second"}
	var d Doom
	d.Add(first)
	d.Add(second)
	if d.Seal(nil); d.Cause() != first || d.MisleadsBySuccess() {
		t.Errorf("it has %+v", d)
	}
	d.MissNotifications(first)
	if d.Seal(second); d.Cause() != second || !d.MisleadsBySuccess() {
		t.Errorf("after missed notifications it has %+v", d)
	}
	if d = Inherited(nil, first); d.Cause() != first || d.Bereft() {
		t.Errorf("with a commit in doubt it has %+v", d)
	}
	if d.Acquit(nil); d.Cause() != nil {
		t.Errorf("once that is disproved it has %+v", d)
	}
}
