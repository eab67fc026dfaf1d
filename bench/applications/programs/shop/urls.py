from django.contrib import admin
from django.urls import path

from .models import Item, Order


class Items(admin.TabularInline):
    model = Item


admin.site.register(Order, inlines=[Items], list_per_page=20)
urlpatterns = [path("admin/", admin.site.urls)]
