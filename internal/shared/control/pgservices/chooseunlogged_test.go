package pgservices

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

func TestAHandoverKeepsWhatFitsAndBreaksNoForeignKey(t *testing.T) {
	chosen, _, err := chooseUnlogged([]unloggedRelation{
		{Name: "empty", Empty: true, database: 1},
		{Name: "large", Size: MostUnlogged, database: 1},
		{Name: "child", Size: 1, Refers: true, database: 1},
		{Name: "small", Size: 2, database: 1},
		{Name: "whole", Size: 3, Refers: true, database: 2},
		{Name: "read", Empty: true, Prepared: true, database: 2},
		{Name: "written", Size: 1, Prepared: true, database: 3},
	}, MostUnlogged)
	kept := map[uint32][]string{}
	for database, relations := range chosen {
		for _, r := range relations {
			kept[database] = append(kept[database], r.Name)
		}
	}
	if got := fmt.Sprint(kept); got != "map[1:[small empty] 2:[whole]]" {
		t.Errorf("it keeps %s", got)
	}
	for name, lost := range map[string]bool{"large": true, "child": true, "written": true, "read": false, "small": false} {
		if !errors.Is(err, ErrUnloggedData) || strings.Contains(err.Error(), name+",") != lost {
			t.Errorf("%s: %v", name, err)
		}
	}
}
