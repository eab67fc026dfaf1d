from django.db import migrations, models


class Migration(migrations.Migration):
    dependencies = [("auth", "0012_alter_user_first_name_max_length")]
    operations = [
        migrations.CreateModel("Load", [
            ("id", models.AutoField(primary_key=True)),
            ("city", models.CharField(max_length=40, db_index=True)),
        ]),
        migrations.RunSQL("insert into ledger (n) values (1); insert into freight_load (city) values ('Oslo')"),
    ]
