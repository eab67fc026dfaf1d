// The shop in GORM. ../../../shop.go describes the requests.
package main

import (
	"log"
	"os"
	"strconv"
	"time"

	"gorm.io/driver/postgres"
	"gorm.io/gorm"
	"gorm.io/gorm/clause"
	"gorm.io/gorm/logger"

	"programs/serve"
)

type Account struct {
	ID          int64
	Name        string
	OrdersCount int
}

type Order struct {
	ID, AccountID        int64
	Token, Note          string
	UUID                 string `gorm:"default:gen_random_uuid()"`
	CreatedAt, UpdatedAt time.Time
	Items                []Item
}

type Item struct {
	ID, OrderID int64
	Name        string
}

type Tag struct {
	ID   int64
	Name string
}

func count(tx *gorm.DB, account int64, change int) error {
	return tx.Model(&Account{ID: account}).Update("orders_count", gorm.Expr("orders_count + ?", change)).Error
}

func (o *Order) BeforeCreate(tx *gorm.DB) error { return tx.First(&Account{}, o.AccountID).Error }
func (o *Order) AfterCreate(tx *gorm.DB) error  { return count(tx, o.AccountID, 1) }
func (o *Order) AfterDelete(tx *gorm.DB) error  { return count(tx, o.AccountID, -1) }

func answer(db *gorm.DB, words []string) (seen []any, err error) {
	var order Order
	switch words[0] {
	case "create":
		token := words[2]
		order = Order{Token: token, Note: token, Items: []Item{{Name: token + "a"}, {Name: token + "b"}}}
		if order.AccountID, err = strconv.ParseInt(words[1], 10, 64); err == nil {
			err = db.Create(&order).Error
		}
		return []any{order.ID, order.UUID, order.CreatedAt.UnixMicro(), order.Items[0].ID, order.Items[1].ID}, err
	case "update":
		item := Item{Name: words[2]}
		err = db.Transaction(func(tx *gorm.DB) error {
			if err := tx.Clauses(clause.Locking{Strength: "UPDATE"}).First(&order, words[1]).Error; err != nil {
				return err
			}
			if err := tx.Model(&order).Update("note", words[2]).Error; err != nil {
				return err
			}
			return tx.Model(&order).Association("Items").Append(&item)
		})
		return []any{item.ID}, err
	case "delete":
		if err = db.First(&order, words[1]).Error; err == nil {
			err = db.Select("Items").Delete(&order).Error
		}
		return []any{order.ID}, err
	case "tag":
		var tag Tag
		err = db.FirstOrCreate(&tag, Tag{Name: words[1]}).Error
		return []any{tag.ID}, err
	}
	var orders []Order
	err = db.Where("account_id = ?", words[1]).Order("id desc").Limit(10).Find(&orders).Error
	for _, o := range orders {
		seen = append(seen, o.ID)
	}
	return seen, err
}

func main() {
	db, err := gorm.Open(postgres.Open(os.Getenv("DATABASE_URL")), &gorm.Config{Logger: logger.Discard})
	if err != nil {
		log.Fatal(err)
	}
	serve.Lines(func(words []string) ([]any, error) { return answer(db, words) })
}
