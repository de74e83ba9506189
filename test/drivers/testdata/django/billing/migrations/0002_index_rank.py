"""Builds an index outside a transaction."""

from django.contrib.postgres.operations import AddIndexConcurrently
from django.db import migrations, models


class Migration(migrations.Migration):
    atomic = False
    dependencies = [("billing", "0001_add_rank")]
    operations = [AddIndexConcurrently("Invoice", models.Index(fields=["django_rank"], name="invoices_django_rank"))]
