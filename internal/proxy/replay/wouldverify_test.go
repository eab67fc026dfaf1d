package replay

import "testing"

func TestWouldVerifyLeavesTheRecordUnmatched(t *testing.T) {
	var d digests
	d.Record([]byte("one"))
	d.Record([]byte("two"))
	d.Rewind()
	if !d.WouldVerify([]byte("onetwo")) || d.WouldVerify([]byte("onetwx")) {
		t.Error("it does not judge as Verify does")
	}
	if d.Passed() != 0 || d.Unverified() != 6 {
		t.Errorf("%d bytes count as matched", d.Passed())
	}
}
