"""Reads of a billing application's pages, API, admin site and reports."""

import datetime
from collections.abc import Callable, Sequence

from django.contrib.postgres.aggregates import ArrayAgg, StringAgg
from django.contrib.postgres.search import SearchVector
from django.core.paginator import Paginator
from django.db import connection
from django.db.models import Avg, Case, Count, DecimalField, Exists, F, Max, Min, OuterRef, Prefetch, Q, Subquery, Sum, Value, When, Window
from django.db.models.functions import Coalesce, ExtractYear, Lower, TruncDate, TruncMonth

from .models import Account, Customer, Invoice, InvoiceLine, Payment, Plan, Subscription, Tag, Tenant

customers, invoices, payments = Customer.objects, Invoice.objects, Payment.objects
JUNE = (datetime.date(2024, 6, 1), datetime.date(2024, 6, 30))


def fetch_rows(sql: str, parameters: Sequence[object] = ()) -> object:
    """Return all rows of a raw statement."""
    with connection.cursor() as cursor:
        cursor.execute(sql, parameters)
        return cursor.fetchall()


def get_second_page(queryset: object) -> object:
    """Return the row count of queryset and its second page."""
    paginator = Paginator(queryset, 5)
    return paginator.count, list(paginator.page(2))


PATTERNS: dict[str, Callable[[], object]] = {
    # One table.
    "get by primary key": lambda: invoices.get(pk=17).number,
    "get by natural key": lambda: customers.get(tenant_id=6, email="billing5@example.com").name,
    "in_bulk": lambda: invoices.in_bulk([3, 50, 120, 999]),
    "first and last": lambda: (invoices.first(), invoices.last()),
    "latest": lambda: invoices.filter(tenant_id=3).latest("issued_on", "id"),
    "exists": lambda: invoices.filter(status="open", total__gt=900).exists(),
    "count": lambda: customers.filter(deleted_at__isnull=True).count(),
    "Paginator": lambda: get_second_page(invoices.filter(status="open").order_by("-issued_on", "-pk")),
    "keyset pagination": lambda: invoices.filter(Q(issued_on__gt=JUNE[0]) | Q(issued_on=JUNE[0], pk__gt=9)).order_by(
        "issued_on", "pk")[:10],
    "icontains": lambda: customers.filter(Q(name__icontains="er 1") | Q(email__istartswith="BILLING4")).order_by(Lower("name")),
    "full-text search": lambda: InvoiceLine.objects.annotate(search=SearchVector("description")).filter(search="support").count(),
    "JSON lookups": lambda: customers.filter(metadata__tier="gold", metadata__seats__gte=3).order_by("pk").values("pk", "metadata__seats"),
    "only and deferred field": lambda: [row.total for row in invoices.filter(customer_id=4).only("number").order_by("pk")],
    "distinct values": lambda: customers.order_by("country").values_list("country", flat=True).distinct(),
    "dates": lambda: invoices.dates("issued_on", "month"),
    "order by Case": lambda: invoices.order_by(Case(When(status="open", then=Value(0)), default=Value(1)), "-total")[:8],
    "distinct on": lambda: invoices.order_by("customer_id", "-issued_on").distinct("customer_id"),
    "union": lambda: invoices.filter(total__gt=980).union(invoices.filter(status="void", issued_on__range=JUNE)).order_by("id"),
    "iterator": lambda: [row.number for row in invoices.filter(status="paid").order_by("pk").iterator(chunk_size=40)],
    # Relations.
    "foreign key traversal": lambda: InvoiceLine.objects.get(pk=30).invoice.account.customer.tenant.name,
    "related manager": lambda: customers.get(pk=7).invoices.exclude(status="void").order_by("-issued_on"),
    "select_related by primary key": lambda: invoices.select_related("customer", "account__currency").get(pk=33).account.currency.name,
    "select_related list": lambda: [row.customer.name for row in invoices.select_related("customer").order_by("-total")[:10]],
    "select_related nullable": lambda: [
        row.subscription and row.subscription.plan.code
        for row in invoices.filter(tenant_id=2).select_related("subscription__plan").order_by("pk")],
    "select_related of a customer": lambda: [
        row.invoice.number for row in payments.filter(customer_id=9).select_related("invoice").order_by("pk")],
    "prefetch_related": lambda: [
        sorted(len(invoice.lines.all()) for invoice in row.invoices.all())
        for row in customers.order_by("pk").prefetch_related("invoices__lines")[:6]],
    "Prefetch with a queryset": lambda: [row.active for row in customers.filter(tenant_id=4).order_by("pk").prefetch_related(
        Prefetch("subscriptions", Subscription.objects.filter(status="active").select_related("plan").order_by("pk"), "active"))],
    "prefetch many-to-many": lambda: [
        sorted(tag.name for tag in row.tags.all()) for row in invoices.order_by("pk").prefetch_related("tags")[:40]],
    "filter by parent": lambda: invoices.filter(customer__country="DE", status="open").order_by("pk"),
    "filter by grandparent": lambda: InvoiceLine.objects.filter(invoice__customer__email="billing8@example.com").order_by("pk"),
    "filter by parent's customer": lambda: InvoiceLine.objects.filter(invoice__customer_id=12).order_by("pk"),
    "filter by reference table": lambda: Subscription.objects.filter(plan__code="team", tenant__name="tenant03").order_by("pk"),
    "filter by children": lambda: customers.filter(invoices__status="open", invoices__total__gt=700).distinct().order_by("name"),
    "filter by many-to-many": lambda: invoices.filter(tags__name="priority").order_by("pk"),
    "filter without children": lambda: customers.filter(invoices__isnull=True).order_by("pk"),
    "exclude by children": lambda: invoices.filter(status="paid").exclude(payments__provider="card").order_by("pk"),
    "compare with parent's column": lambda: InvoiceLine.objects.filter(amount__gt=F("invoice__total")).order_by("pk"),
    "order by parent": lambda: Account.objects.order_by("customer__name", "name").values_list("customer__name", "name")[:9],
    "admin search with distinct": lambda: get_second_page(
        invoices.filter(Q(customer__name__icontains="3") | Q(lines__description="support")).distinct().order_by("-pk")),
    # Subqueries.
    "in subquery": lambda: invoices.filter(customer__in=customers.filter(country="JP")).order_by("pk"),
    "not in subquery": lambda: customers.exclude(pk__in=Subscription.objects.filter(status="trial").values("customer_id")).order_by("pk"),
    "Exists": lambda: customers.filter(Exists(invoices.filter(customer=OuterRef("pk"), total__gt=950))).order_by("pk"),
    "annotate with Exists": lambda: invoices.filter(tenant_id=5).annotate(
        is_unpaid=~Exists(payments.filter(invoice=OuterRef("pk")))).order_by("pk").values_list("pk", "is_unpaid"),
    "Subquery of the latest child": lambda: customers.annotate(
        last=Subquery(invoices.filter(customer=OuterRef("pk")).order_by("-issued_on").values("number")[:1])).order_by("pk").values_list(
        "last"),
    "Subquery of a sum": lambda: invoices.filter(customer_id=3).annotate(paid=Subquery(
        payments.filter(invoice=OuterRef("pk")).values("invoice").annotate(sum=Sum("amount")).values("sum"))).order_by("pk").values_list(
        "paid"),
    # Aggregates.
    "aggregate": lambda: invoices.aggregate(Sum("total"), Avg("total"), Min("issued_on"), Max("issued_on"), Count("pk")),
    "aggregate of a customer": lambda: invoices.filter(customer_id=5).aggregate(
        due=Coalesce(Sum("total"), 0, output_field=DecimalField())),
    "aggregate with filter": lambda: invoices.aggregate(
        open=Count("pk", filter=Q(status="open")), paid=Sum("total", filter=Q(status="paid"))),
    "aggregate over a join": lambda: InvoiceLine.objects.filter(invoice__status="paid").aggregate(
        revenue=Sum(F("amount") * F("quantity"), output_field=DecimalField())),
    "arithmetic on aggregates": lambda: invoices.filter(tenant_id=7).aggregate(spread=Max("total") - Min("total")),
    "count distinct": lambda: invoices.filter(status="open").aggregate(Count("customer", distinct=True)),
    "group by column": lambda: invoices.values("status").annotate(Count("pk"), Sum("total")).order_by("status"),
    "group by month": lambda: payments.annotate(month=TruncMonth("paid_at")).values("month").annotate(Sum("amount")).order_by("month"),
    "group by day and provider": lambda: payments.filter(tenant_id=2).values("provider", day=TruncDate("paid_at")).annotate(
        Count("pk")).order_by("day", "provider"),
    "group by parent's column": lambda: invoices.values("customer__country", year=ExtractYear("issued_on")).annotate(
        sum=Sum("total")).order_by("-sum"),
    "annotate with Count": lambda: customers.annotate(count=Count("invoices")).order_by("count", "pk").values_list("pk", "count")[:10],
    "annotate with two distinct counts": lambda: invoices.filter(tenant_id=8).annotate(
        line_count=Count("lines", distinct=True), payment_count=Count("payments", distinct=True)).order_by("pk").values(
        "line_count", "payment_count"),
    "annotate reference table": lambda: Plan.objects.annotate(count=Count("subscriptions")).order_by("code").values_list("code", "count"),
    "filter a reference table by children": lambda: Tenant.objects.filter(invoices__total__gt=970).distinct().order_by("name"),
    "tags of a customer": lambda: Tag.objects.filter(invoices__customer_id=6).distinct().order_by("name"),
    "filter by annotation": lambda: customers.annotate(billed=Sum("invoices__total")).filter(billed__gt=3500).order_by("-billed"),
    "find duplicates": lambda: customers.values("country", "metadata__tier").annotate(
        count=Count("pk")).filter(count__gt=3).order_by("country").values_list("country", "count"),
    "count of an annotated queryset": lambda: invoices.annotate(count=Count("lines")).filter(count__gte=2).count(),
    "aggregate of an annotation": lambda: customers.annotate(count=Count("payments")).aggregate(Avg("count"), Max("count")),
    "count of a slice": lambda: invoices.order_by("pk")[:100].count(),
    "ArrayAgg of children": lambda: invoices.filter(tenant_id=9).annotate(
        amounts=ArrayAgg("lines__amount", ordering="lines__pk")).order_by("pk").values_list("amounts"),
    "StringAgg": lambda: customers.values("country").annotate(names=StringAgg("name", ", ", ordering="name")).order_by("country"),
    "running total of a customer": lambda: invoices.filter(customer_id=14).annotate(
        running=Window(Sum("total"), order_by=F("issued_on").asc())).order_by("issued_on").values_list("running"),
    # Raw SQL and catalogs.
    "raw queryset": lambda: list(invoices.raw("SELECT * FROM invoices WHERE tenant_id = %s AND total > %s ORDER BY id", [4, 500])),
    "raw report with a CTE": lambda: fetch_rows(
        "WITH paid AS (SELECT invoice_id, sum(amount) AS amount FROM payments GROUP BY invoice_id) "
        "SELECT i.number, i.total - paid.amount FROM invoices i JOIN paid ON paid.invoice_id = i.id "
        "WHERE i.tenant_id = %s ORDER BY i.id", [3]),
    "introspection": lambda: [name for name in connection.introspection.table_names() if name.startswith("invoice")],
}
