from django.db import migrations, models


class Migration(migrations.Migration):
    """The primary dies in the middle of this one."""

    dependencies = [("freight", "0001_initial")]
    operations = [
        migrations.AddField("Load", "tonnes", models.IntegerField(default=1)),
        migrations.RunSQL(["insert into ledger (n) values (2)", "select gate()", "insert into ledger (n) values (3)"]),
        migrations.AddField("Load", "owner", models.ForeignKey("auth.User", models.CASCADE, null=True)),
    ]
