"""The models of ../schema.sql."""

import datetime
import uuid

from django.db import models
from django.utils import timezone


class Currency(models.Model):
    code = models.CharField(max_length=3, primary_key=True)
    name = models.TextField()

    class Meta:
        db_table = "currencies"


class Tenant(models.Model):
    name = models.TextField(unique=True)

    class Meta:
        db_table = "tenants"


class Tag(models.Model):
    name = models.TextField(unique=True)

    class Meta:
        db_table = "tags"


class Plan(models.Model):
    code = models.CharField(max_length=40, unique=True)
    price = models.DecimalField(max_digits=12, decimal_places=2)

    class Meta:
        db_table = "plans"


class Customer(models.Model):
    tenant = models.ForeignKey(Tenant, models.PROTECT, related_name="customers")
    email = models.EmailField()
    name = models.CharField(max_length=100)
    country = models.CharField(max_length=2, default="US")
    balance = models.DecimalField(max_digits=12, decimal_places=2, default=0)
    metadata = models.JSONField(default=dict)
    deleted_at = models.DateTimeField(null=True)
    created_at = models.DateTimeField(auto_now_add=True)

    class Meta:
        db_table = "customers"


class Account(models.Model):
    id = models.UUIDField(primary_key=True, default=uuid.uuid4)
    customer = models.ForeignKey(Customer, models.CASCADE, related_name="accounts")
    tenant = models.ForeignKey(Tenant, models.PROTECT, related_name="accounts")
    name = models.CharField(max_length=100)
    currency = models.ForeignKey(Currency, models.PROTECT, db_column="currency_code", default="USD")

    class Meta:
        db_table = "accounts"


class AccountRecord(models.Model):
    """A row that has the columns of both shard keys."""

    customer = models.ForeignKey(Customer, models.CASCADE, related_name="%(class)ss")
    tenant = models.ForeignKey(Tenant, models.PROTECT, related_name="%(class)ss")
    account = models.ForeignKey(Account, models.CASCADE, related_name="%(class)ss")

    class Meta:
        abstract = True

    def get_owner_ids(self) -> dict[str, object]:
        """Return the field values that a child row copies."""
        return {"customer_id": self.customer_id, "tenant_id": self.tenant_id, "account_id": self.account_id}


class Subscription(AccountRecord):
    plan = models.ForeignKey(Plan, models.PROTECT, related_name="subscriptions")
    status = models.CharField(max_length=20, default="active")
    quantity = models.IntegerField(default=1)

    class Meta:
        db_table = "subscriptions"


class Invoice(AccountRecord):
    subscription = models.ForeignKey(Subscription, models.SET_NULL, null=True, blank=True, related_name="invoices")
    number = models.CharField(max_length=40)
    status = models.CharField(max_length=20, default="draft")
    total = models.DecimalField(max_digits=12, decimal_places=2, default=0)
    issued_on = models.DateField(default=datetime.date(2024, 12, 1))
    memo = models.TextField(blank=True)
    tags = models.ManyToManyField(Tag, through="InvoiceTag", related_name="invoices")

    class Meta:
        db_table = "invoices"
        unique_together = [("account", "number")]


class InvoiceLine(AccountRecord):
    invoice = models.ForeignKey(Invoice, models.CASCADE, related_name="lines")
    description = models.TextField()
    quantity = models.IntegerField(default=1)
    amount = models.DecimalField(max_digits=12, decimal_places=2)

    class Meta:
        db_table = "invoice_lines"


class Payment(AccountRecord):
    id = models.UUIDField(primary_key=True, default=uuid.uuid4)
    invoice = models.ForeignKey(Invoice, models.CASCADE, related_name="payments")
    provider = models.CharField(max_length=20)
    amount = models.DecimalField(max_digits=12, decimal_places=2)
    paid_at = models.DateTimeField(default=timezone.now)

    class Meta:
        db_table = "payments"


class InvoiceTag(AccountRecord):
    invoice = models.ForeignKey(Invoice, models.CASCADE)
    tag = models.ForeignKey(Tag, models.CASCADE)

    class Meta:
        db_table = "invoice_tags"


class Job(AccountRecord):
    queue = models.CharField(max_length=20)
    priority = models.IntegerField(default=0)
    locked_by = models.TextField(null=True)

    class Meta:
        db_table = "jobs"
