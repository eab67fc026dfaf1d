"""The shop in Django's ORM."""
import django
from django.db import Error, transaction
from django.db.models import F

from serve import microseconds, serve

django.setup()
from shop.models import Account, Item, Order, Tag  # Models need the set-up.


@transaction.atomic
def create(account_id, token):
    account = Account.objects.get(pk=account_id)
    order = Order.objects.create(account=account, token=token, note=token)
    items = Item.objects.bulk_create(Item(order=order, name=token + s) for s in "ab")
    Account.objects.filter(pk=account.pk).update(orders_count=F("orders_count") + 1)
    return [order.id, order.uuid, microseconds(order.created_at), *(item.id for item in items)]


@transaction.atomic
def update(order_id, token):
    order = Order.objects.select_for_update().get(pk=order_id)
    order.note = token
    order.save()
    return [order.item_set.create(name=token).id]


@transaction.atomic
def delete(order_id):
    order = Order.objects.get(pk=order_id)
    order.delete()
    Account.objects.filter(pk=order.account_id).update(orders_count=F("orders_count") - 1)
    return [order_id]


def tag(name):
    return [Tag.objects.update_or_create(name=name)[0].id]


def read(account_id):
    return [order.id for order in Order.objects.filter(account_id=account_id).order_by("-id")[:10]]


serve(Error, create, update, delete, tag, read)
