package main

import (
	"errors"
	"reflect"

	"github.com/pelletier/go-toml/v2"

	"holdfast/internal/shared/config"
)

// withoutDefaults writes only the keys that differ from their defaults, since an earlier build refuses one that it does not know.
func withoutDefaults(f *config.File) ([]byte, error) {
	table, errTable := asTable(f)
	defaults, errDefaults := asTable(config.Default())
	if err := errors.Join(errTable, errDefaults); err != nil {
		return nil, err
	}
	subtract(table, defaults)
	return toml.Marshal(table)
}

func asTable(f *config.File) (table map[string]any, err error) {
	text, err := f.Marshal()
	if err == nil {
		err = toml.Unmarshal(text, &table)
	}
	return table, err
}

func subtract(table, defaults map[string]any) {
	for key, usual := range defaults {
		if reflect.DeepEqual(table[key], usual) {
			delete(table, key)
		} else if inner, ok := table[key].(map[string]any); ok {
			usual, _ := usual.(map[string]any)
			subtract(inner, usual)
		}
	}
}
