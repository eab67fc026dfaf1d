from uuid import uuid4

from django.db import models


class Account(models.Model):
    name = models.TextField()
    orders_count = models.IntegerField()

    class Meta:
        db_table = "accounts"


class Order(models.Model):
    account = models.ForeignKey(Account, models.CASCADE)
    token = models.TextField()
    note = models.TextField()
    uuid = models.UUIDField(default=uuid4, editable=False)
    created_at = models.DateTimeField(auto_now_add=True)
    updated_at = models.DateTimeField(auto_now=True)

    class Meta:
        db_table = "orders"

    def __str__(self):
        return self.note


class Item(models.Model):
    order = models.ForeignKey(Order, models.CASCADE)
    name = models.TextField()

    class Meta:
        db_table = "items"


class Tag(models.Model):
    name = models.TextField(unique=True)

    class Meta:
        db_table = "tags"
