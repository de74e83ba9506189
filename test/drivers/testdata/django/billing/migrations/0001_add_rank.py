"""Adopts the table invoices, adds a column to it, and creates a sharded table."""

from django.db import migrations, models


class Migration(migrations.Migration):
    operations = [
        migrations.SeparateDatabaseAndState(state_operations=[
            migrations.CreateModel("Invoice", [("id", models.BigAutoField(primary_key=True))], {"db_table": "invoices"}),
        ]),
        migrations.AddField("Invoice", "django_rank", models.PositiveIntegerField(default=7, null=True)),
        migrations.CreateModel("Reminder", [
            ("id", models.BigAutoField(primary_key=True)),
            ("customer_id", models.BigIntegerField()),
            ("tenant_id", models.BigIntegerField(db_index=True)),
            ("account_id", models.BigIntegerField()),
        ], {"db_table": "django_reminders"}),
    ]
