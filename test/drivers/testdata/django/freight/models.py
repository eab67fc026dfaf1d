from django.db import models


class Load(models.Model):
    city = models.CharField(max_length=40, db_index=True)
    tonnes = models.IntegerField(default=1)
    owner = models.ForeignKey("auth.User", models.CASCADE, null=True)
