"""Writes of a billing application.

No answer has a generated id, and no pattern reads what another one writes, so a refusal does not change later answers.
"""

from collections.abc import Callable

from django.db import IntegrityError, connection, transaction
from django.db.models import Case, F, OuterRef, Subquery, Sum, Value, When
from django.db.models.functions import Concat, Now

from .models import Account, Customer, Invoice, InvoiceLine, InvoiceTag, Job, Payment, Plan, Subscription, Tenant
from .reads import customers, fetch_rows, invoices

Pattern = Callable[[], object]
PATTERNS: dict[str, Pattern] = {}


def register_pattern(pattern: Pattern) -> Pattern:
    """Add pattern to PATTERNS under its function name."""
    PATTERNS[pattern.__name__] = pattern
    return pattern


def list_invoices(customer_id: int) -> object:
    """Return the stored invoices of customer_id."""
    return list(invoices.filter(customer_id=customer_id).order_by("number").values_list("number", "status", "total", "memo"))


@register_pattern
def create_customer() -> object:
    return customers.get(pk=customers.create(tenant_id=1, email="new@example.com", name="New").pk).email


@register_pattern
def register_customer_atomically() -> object:
    with transaction.atomic():
        customer = customers.create(tenant_id=2, email="signup@example.com", name="Signup")
        account = customer.accounts.create(tenant_id=2, name="main")
        account.subscriptions.create(customer=customer, tenant_id=2, plan=Plan.objects.get(code="team"))
    return customer.subscriptions.values_list("plan__code", "status")


@register_pattern
def get_or_create_customer() -> object:
    return [customers.get_or_create(tenant_id=3, email="once@example.com", defaults={"name": "Once"})[1] for _ in range(2)]


@register_pattern
def bulk_create_customers() -> object:
    created = customers.bulk_create(
        Customer(tenant_id=1 + index, email=f"import{index}@example.com", name="Import") for index in range(10))
    return [customers.get(pk=customer.pk).email for customer in created]


@register_pattern
def create_invoice_with_lines() -> object:
    owner_ids = Subscription.objects.get(pk=29).get_owner_ids()
    with transaction.atomic():
        invoice = Invoice(number="NEW1", total=30, **owner_ids)
        invoice.full_clean()
        invoice.save()
        InvoiceLine.objects.bulk_create(
            InvoiceLine(invoice=invoice, description="usage", amount=amount, **owner_ids) for amount in (10, 20))
    return invoice.lines.order_by("pk").values_list("amount")


@register_pattern
def bulk_create_for_many_customers() -> object:
    created = Job.objects.bulk_create(
        Job(queue="renewal", priority=row.pk, **row.get_owner_ids()) for row in Subscription.objects.order_by("pk")[:20])
    stored = Job.objects.in_bulk([job.pk for job in created])
    return [stored[job.pk].priority for job in created]


@register_pattern
def bulk_create_with_unnest() -> object:
    """Send the statement of Django 5.2's bulk_create, whichever version is installed."""
    return fetch_rows(
        'INSERT INTO "customers" ("tenant_id", "email", "name") SELECT * FROM UNNEST((%s)::bigint[], (%s)::varchar[], (%s)::varchar[]) '
        'RETURNING "customers"."email"', [list(range(1, 9)), [f"unnest{index}@example.com" for index in range(8)], ["Unnest"] * 8])


@register_pattern
def bulk_create_ignoring_conflicts() -> object:
    existing = invoices.get(pk=91)
    rows = [Invoice(number=number, **existing.get_owner_ids()) for number in (existing.number, "NEW2")]
    invoices.bulk_create(rows, ignore_conflicts=True)
    return list_invoices(16)


@register_pattern
def update_or_create_invoice() -> object:
    owner_ids = invoices.get(pk=97).get_owner_ids()
    return [invoices.update_or_create(number="NEW3", **owner_ids, defaults={"total": total})[1] for total in (1, 2)], list_invoices(17)


@register_pattern
def copy_instance() -> object:
    invoice = invoices.get(pk=103)
    invoice.pk, invoice.number = None, "COPY"
    invoice.save()
    return list_invoices(18)


@register_pattern
def save_all_fields() -> object:
    invoice = invoices.get(pk=109)
    invoice.status = "paid"
    invoice.save()
    return list_invoices(19)


@register_pattern
def save_with_expression() -> object:
    customer = customers.get(pk=20)
    customer.balance = F("balance") + 5
    customer.save(update_fields=["balance"])
    customer.refresh_from_db()
    return customer.balance


@register_pattern
def soft_delete_customers() -> object:
    return customers.filter(pk__in=[21, 22, 23], deleted_at=None).update(deleted_at=Now())


@register_pattern
def update_with_case() -> object:
    status = Case(When(total__gt=500, then=Value("review")), default=F("status"))
    return invoices.filter(customer_id=21).update(status=status, memo=Concat("number", Value("!"))), list_invoices(21)


@register_pattern
def update_filtered_by_parent() -> object:
    return invoices.filter(customer__email="billing22@example.com").update(memo="reminded"), list_invoices(22)


@register_pattern
def update_from_subquery() -> object:
    line_sum = InvoiceLine.objects.filter(invoice=OuterRef("pk")).values("invoice").annotate(sum=Sum("amount")).values("sum")
    return invoices.filter(pk__in=[133, 134, 135]).update(total=Subquery(line_sum)), list_invoices(23)


@register_pattern
def bulk_update_accounts() -> object:
    accounts = Account.objects.filter(customer_id__in=[24, 25, 26]).order_by("pk")
    for index, account in enumerate(accounts):
        account.name = f"renamed{index}"
    Account.objects.bulk_update(accounts, ["name"])
    return accounts.values_list("name")


@register_pattern
def pay_locked_invoice() -> object:
    with transaction.atomic():
        invoice = invoices.select_for_update().get(pk=146)
        invoice.payments.create(provider="card", amount=invoice.total, **invoice.get_owner_ids())
        invoice.status = "paid"
        invoice.save(update_fields=["status"])
    return invoice.payments.aggregate(Sum("amount"))


@register_pattern
def lock_with_select_related() -> object:
    with transaction.atomic():
        return Subscription.objects.select_related("customer").select_for_update(of=["self"], nowait=True).get(pk=52).customer.email


@register_pattern
def transfer_balance() -> object:
    pair = customers.filter(pk__in=[27, 28]).order_by("pk")
    with transaction.atomic():
        for customer, difference in zip(pair.select_for_update(), (-10, 10)):
            customer.balance += difference
            customer.save()
    return pair.values_list("balance")


@register_pattern
def dequeue_job() -> object:
    with transaction.atomic():
        job = Job.objects.select_for_update(skip_locked=True).filter(queue="email").order_by("-priority", "pk").first()
        return job.pk, job.delete()


@register_pattern
def update_slice() -> object:
    batch = Job.objects.filter(queue="export", locked_by=None).order_by("-priority", "pk")[:4]
    return Job.objects.filter(pk__in=batch).update(locked_by="slice"), Job.objects.filter(locked_by="slice").order_by("pk")


@register_pattern
def delete_slice() -> object:
    jobs = Job.objects.filter(queue="cleanup").order_by("pk")
    return Job.objects.filter(pk__in=jobs[:5]).delete(), jobs


@register_pattern
def delete_customer_with_cascade() -> object:
    return customers.get(pk=30).delete(), list_invoices(30)


@register_pattern
def delete_with_set_null() -> object:
    return Subscription.objects.get(pk=61).delete(), invoices.filter(customer_id=31, subscription=None).order_by("pk")


@register_pattern
def delete_filtered_by_parent() -> object:
    return Payment.objects.filter(invoice__number__in=["INV0187", "INV0195"]).delete()


@register_pattern
def set_many_to_many() -> object:
    invoice = invoices.get(pk=200)
    invoice.tags.set([2, 3], through_defaults=invoice.get_owner_ids())
    return InvoiceTag.objects.filter(invoice=invoice).order_by("tag_id").values_list("tag_id")


@register_pattern
def recover_from_unique_violation() -> object:
    existing = invoices.get(pk=205)
    with transaction.atomic():
        try:
            with transaction.atomic():
                invoices.create(number=existing.number, **existing.get_owner_ids())
        except IntegrityError:
            invoices.create(number="RETRY", **existing.get_owner_ids())
    return list_invoices(35)


@register_pattern
def reassign_to_another_customer() -> object:
    jobs = Job.objects.filter(queue="sync")
    return jobs.update(**Subscription.objects.get(pk=71).get_owner_ids()), jobs.order_by("pk").values_list("pk", "customer_id")


@register_pattern
def write_reference_table() -> object:
    plan = Plan.objects.create(code="enterprise", price=900)
    Plan.objects.filter(pk=plan.pk).update(price=F("price") * 2)
    return Plan.objects.get(code="enterprise").price, plan.delete()


@register_pattern
def lock_tenant() -> object:
    with transaction.atomic():
        return Tenant.objects.select_for_update().get(pk=3).name


@register_pattern
def update_in_serializable_transaction() -> object:
    with transaction.atomic(savepoint=False), connection.cursor() as cursor:
        cursor.execute("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE")
        return invoices.filter(pk=240).update(total=invoices.get(pk=240).total * 2)


@register_pattern
def insert_from_select() -> object:
    return fetch_rows(
        "INSERT INTO jobs (customer_id, tenant_id, account_id, queue, priority) SELECT customer_id, tenant_id, account_id, %s, id "
        "FROM subscriptions WHERE status = %s AND id < 50 ORDER BY id RETURNING priority", ["trial_ending", "trial"])
