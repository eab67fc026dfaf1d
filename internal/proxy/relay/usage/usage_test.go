package usage

import (
	"testing"
	"time"

	"holdfast/internal/shared/control"
)

func TestAShortageIsReportedSoonerAndByItsPeak(t *testing.T) {
	var u Reports
	view := control.View{Share: 4}
	u.Sent(control.Usage{Held: 4, Wanted: 4}, time.Second)
	if u.Due(&view, time.Second+every/2, 4, 4) || u.Due(&view, time.Second, 9, 4) {
		t.Error("one is due with no news, or at once")
	}
	now := time.Second + time.Millisecond
	if !u.Due(&view, now, 1, 4) || u.Begin(&view, now, 4).Wanted != 9 {
		t.Error("the peak is not reported")
	}
}
