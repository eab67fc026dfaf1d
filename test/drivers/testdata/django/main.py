import os

import django
from django.conf import settings
from django.core.management import call_command
from django.db import connection, transaction
from django.db.models import F, Sum

settings.configure(
    INSTALLED_APPS=["django.contrib.contenttypes", "django.contrib.auth", "django.contrib.sessions", "freight"],
    DATABASES={"default": {
        "ENGINE": "django.db.backends.postgresql",
        "NAME": os.environ["PGDATABASE"],
        "OPTIONS": {"options": "-c app.driver=django"},
    }},
    DEFAULT_AUTO_FIELD="django.db.models.AutoField",
    SECRET_KEY="test",
    TIME_ZONE="Asia/Tokyo",
)
django.setup()
call_command("migrate")

from django.contrib.auth.models import User  # noqa: E402
from freight.models import Load  # noqa: E402

user, created = User.objects.get_or_create(username="dispatch")
assert created
Load.objects.bulk_create(Load(city=f"city {n}", owner=user) for n in range(300))
with transaction.atomic():
    assert Load.objects.select_for_update().get(city="Oslo").tonnes == 1
    Load.objects.filter(owner=user).update(tonnes=F("tonnes") + 1)
    connection.cursor().execute("insert into ledger (n) values (4)")
# Outside a transaction, iterator() reads from a cursor WITH HOLD.
assert sum(load.tonnes for load in Load.objects.iterator(chunk_size=50)) == 601
user.delete()
assert Load.objects.aggregate(total=Sum("tonnes")) == {"total": 1}
