package console

import (
	"context"
	"reflect"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgtype"
)

// View makes a command that shows what fetch returns. The columns are the
// fields of T, under their JSON names. A time.Duration is shown in seconds.
func View[T any](name, help string, fetch func(context.Context) ([]T, error)) Command {
	c := Command{Name: name, Help: help}
	var fields [][]int
	for _, field := range reflect.VisibleFields(reflect.TypeFor[T]()) {
		if column, _, _ := strings.Cut(field.Tag.Get("json"), ","); column != "" && column != "-" {
			_, oid := cell(reflect.Zero(field.Type))
			c.Columns, fields = append(c.Columns, Column{column, oid}), append(fields, field.Index)
		}
	}
	c.Run = func(ctx context.Context, _ string) ([][]any, error) {
		items, err := fetch(ctx)
		rows := make([][]any, len(items))
		for i := range items {
			for _, field := range fields {
				value, _ := cell(reflect.ValueOf(&items[i]).Elem().FieldByIndex(field))
				rows[i] = append(rows[i], value)
			}
		}
		return rows, err
	}
	return c
}

// cell gives a field's value and type in PostgreSQL's terms.
func cell(v reflect.Value) (value any, oid uint32) {
	switch value := v.Interface().(type) {
	case time.Duration:
		return value.Round(time.Microsecond).Seconds(), pgtype.Float8OID
	case time.Time:
		return pgtype.Timestamptz{Time: value, Valid: !value.IsZero()}, pgtype.TimestamptzOID
	case bool:
		return value, pgtype.BoolOID
	case float64:
		return value, pgtype.Float8OID
	}
	switch {
	case v.CanInt():
		return v.Int(), pgtype.Int8OID
	case v.CanUint():
		return int64(v.Uint()), pgtype.Int8OID
	}
	// Names and SQL come from clients, in any encoding.
	return strings.ToValidUTF8(v.String(), "\uFFFD"), pgtype.TextOID
}
