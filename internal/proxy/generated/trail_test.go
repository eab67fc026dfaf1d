package generated

import "testing"

func TestATrailKeepsNoneOfTheInput(t *testing.T) {
	var trail Trail
	input := make([]byte, 2*mostPassed)
	trail.Pass(Statement{Bind: input})
	trail.Pass(Statement{Text: input[:1], Bind: input[1:2]})
	if len(trail.passed) != 1 {
		t.Fatalf("it has %d statements, want only the small one", len(trail.passed))
	}
	if st := trail.passed[0]; &st.Text[0] == &input[0] || &st.Bind[0] == &input[1] {
		t.Error("it points into the input")
	}
}
