# frozen_string_literal: true

# Reads of a billing application's pages, API, admin site and reports.

# One table.

Patterns.define_pattern('find') { Invoice.find(17) }
Patterns.define_pattern('find several') { Invoice.find([120, 3, 50]).map(&:number) }
Patterns.define_pattern('find_by') { Customer.find_by(tenant_id: 6, email: 'billing5@example.com') }
Patterns.define_pattern('first and last') { [Invoice.first, Invoice.last(2)] }
Patterns.define_pattern('exists?') { [Invoice.unpaid.exists?(total: 900..), Customer.where(country: 'XX').any?] }
Patterns.define_pattern('count') { Customer.undeleted.count }
Patterns.define_pattern('offset pagination') { Invoice.unpaid.order(issued_on: :desc, id: :desc).limit(5).offset(10).ids }
Patterns.define_pattern('keyset pagination') do
  Invoice.where('(issued_on, id) > (?, ?)', '2024-06-01', 9).order(:issued_on, :id).limit(10).ids
end
Patterns.define_pattern('or and not') do
  Invoice.where(total: 950..).or(Invoice.where(tenant_id: 2)).where.not(status: 'void').order(:id).ids
end
Patterns.define_pattern('search with ILIKE') do
  Customer.where('name ILIKE :text OR email ILIKE :text', text: '%r 1%').order('lower(name)').ids
end
Patterns.define_pattern('JSON containment') do
  Customer.where('metadata @> ?', { tier: 'gold' }.to_json).order(:id).pluck(Arel.sql("metadata->>'seats'"))
end
Patterns.define_pattern('date range') do
  Invoice.where(issued_on: Date.new(2024, 6, 1)..Date.new(2024, 6, 30)).order(:number).pluck(:number, :total)
end
Patterns.define_pattern('pick') { Invoice.where(tenant_id: 3).order(total: :desc).pick(:number, :total) }
Patterns.define_pattern('distinct pluck') { Customer.distinct.order(:country).pluck(:country) }
Patterns.define_pattern('order with NULLS LAST') { Invoice.order(Invoice.arel_table[:subscription_id].desc.nulls_last, :id).limit(7).ids }
Patterns.define_pattern('find_each') { Invoice.where(status: 'paid').find_each(batch_size: 40).map(&:number) }
Patterns.define_pattern('DISTINCT ON') { Invoice.select('DISTINCT ON (customer_id) *').order(:customer_id, issued_on: :desc).map(&:id) }
Patterns.define_pattern('random sample') { Customer.order(Arel.sql('RANDOM()')).limit(3).to_a.size }
Patterns.define_pattern('cache key of a collection') { Customer.where(tenant_id: 4).cache_key(:created_at).split('-').drop(2) }

# Associations.

Patterns.define_pattern('belongs_to') { InvoiceLine.find(30).invoice.account.customer.tenant.name }
Patterns.define_pattern('has_many') { Customer.find(7).invoices.order(issued_on: :desc) }
Patterns.define_pattern('has_one') { Invoice.find(5).last_payment }
Patterns.define_pattern('size and empty?') { Customer.find(8).then { |customer| [customer.invoices.size, customer.subscriptions.empty?] } }
Patterns.define_pattern('has_many through') { Customer.find(9).payments.order(:id) }
Patterns.define_pattern('has_many through to a reference table') { Customer.find(10).plans.distinct.order(:code) }
Patterns.define_pattern('has_many through from a reference table') { Tag.find_by(name: 'priority').invoices.order(:id).ids }
Patterns.define_pattern('has_many through of a tenant') { Tenant.find(5).subscriptions.active.count }
Patterns.define_pattern('preload') do
  Customer.order(:id).limit(6).preload(invoices: :lines).map { |row| row.invoices.sum { |invoice| invoice.lines.size } }
end
Patterns.define_pattern('includes through') { Invoice.order(:id).limit(40).includes(:tags).map { |invoice| invoice.tags.map(&:name).sort } }
Patterns.define_pattern('eager_load of parents') do
  Invoice.eager_load(:customer, account: :currency).order(total: :desc).limit(10).map { |row| row.account.currency.name }
end
Patterns.define_pattern('eager_load of children with limit') do
  Invoice.eager_load(:payments).where(tenant_id: 2).order(:id).limit(5).map { |invoice| invoice.payments.size }
end
Patterns.define_pattern('eager_load by primary key') { Invoice.eager_load(:lines).find(35).lines.map(&:amount).sort }
Patterns.define_pattern('includes with a condition') do
  Customer.includes(:invoices).where(invoices: { status: 'open' }).order(:id).map { |row| row.invoices.size }
end
Patterns.define_pattern('count with includes') { Customer.includes(:invoices).where(invoices: { total: 900.. }).count }
Patterns.define_pattern('joins a parent') { Invoice.unpaid.joins(:customer).where(customers: { country: 'DE' }).order(:id).ids }
Patterns.define_pattern('joins nested') do
  InvoiceLine.joins(invoice: :customer).where(customers: { id: 12 }).order(:id).pluck(:amount, 'invoices.number')
end
Patterns.define_pattern('joins a reference table') { Subscription.active.joins(:plan).where(plans: { code: 'team' }).order(:id).ids }
Patterns.define_pattern('joins with merge and distinct') do
  Customer.joins(:subscriptions).merge(Subscription.active).distinct.order(:name).map(&:id)
end
Patterns.define_pattern('joins two associations') do
  Customer.joins(:subscriptions, :invoices).where(subscriptions: { status: 'canceled' }, invoices: { status: 'open' }).distinct.count
end
Patterns.define_pattern('joins with SQL') do
  Invoice.joins("LEFT JOIN payments p ON p.invoice_id = invoices.id AND p.provider = 'card'")
         .where(tenant_id: 6).order(:id).pluck('p.amount')
end
Patterns.define_pattern('where.missing') { Customer.where.missing(:invoices).order(:id).ids }
Patterns.define_pattern('order by parent') do
  Account.joins(:customer).order('customers.name', :name).limit(9).pluck('customers.name', :name)
end

# Subqueries.

Patterns.define_pattern('in subquery') { Invoice.where(customer: Customer.where(country: 'JP')).order(:id).ids }
Patterns.define_pattern('in subquery of a customer') { Payment.where(invoice: Invoice.where(customer_id: 13)).sum(:amount) }
Patterns.define_pattern('not in subquery') { Invoice.where(tenant_id: 7).where.not(id: Payment.select(:invoice_id)).order(:id).ids }
Patterns.define_pattern('EXISTS') do
  Customer.where(Invoice.where('invoices.customer_id = customers.id').where(total: 950..).arel.exists).order(:id).ids
end
Patterns.define_pattern('scalar subquery in select') do
  Customer.select(:id, '(SELECT max(issued_on) FROM invoices WHERE customer_id = customers.id) AS last_issued_on').order(:id)
end
Patterns.define_pattern('comparison with the average') { Invoice.where('total > (?)', Invoice.select('avg(total) * 1.9')).order(:id).ids }
Patterns.define_pattern('from subquery') { Invoice.from(Invoice.unpaid.order(total: :desc).limit(10), :invoices).sum(:total) }

# Calculations.

Patterns.define_pattern('calculations') { %i[sum average minimum maximum].map { |operation| Invoice.unpaid.calculate(operation, :total) } }
Patterns.define_pattern('sum of an association') { Customer.find(5).invoices.sum(:total) }
Patterns.define_pattern('sum over a join') { Subscription.active.joins(:plan).sum('plans.price * subscriptions.quantity') }
Patterns.define_pattern('distinct count') { Invoice.unpaid.distinct.count(:customer_id) }
Patterns.define_pattern('count with limit') { [Invoice.limit(100).count, Invoice.where(tenant_id: 3).many?] }
Patterns.define_pattern('group count') { Invoice.group(:status).count.sort }
Patterns.define_pattern('group by two columns') { Payment.group(:tenant_id, :provider).order(:tenant_id, :provider).sum(:amount).to_a }
Patterns.define_pattern('group by month') { Payment.group("date_trunc('month', paid_at)").sum(:amount).sort }
Patterns.define_pattern("group by parent's column") { Invoice.joins(:customer).group('customers.country').average(:total).sort }
Patterns.define_pattern('top groups') { Invoice.group(:customer_id).order(Arel.sql('sum(total) DESC')).limit(5).sum(:total).to_a }
Patterns.define_pattern('group with distinct count') { Invoice.group(:status).distinct.count(:customer_id).sort }
Patterns.define_pattern('having') { Invoice.group(:customer_id).having('sum(total) > ?', 3500).sum(:total).sort }
Patterns.define_pattern('having over a join') do
  Invoice.joins(:payments).group(:id).having('sum(payments.amount) < invoices.total').order(:id).ids
end
Patterns.define_pattern('left_joins with count') do
  Customer.left_joins(:invoices).group(:id).select('customers.*, count(invoices.id) AS invoice_count').order(:id).map(&:invoice_count)
end
Patterns.define_pattern('aggregates in pluck') do
  Invoice.where(tenant_id: 8).pick(Arel.sql("count(*) FILTER (WHERE status = 'paid'), round(avg(total), 2)"))
end
Patterns.define_pattern('rank within each customer') do
  Invoice.where(tenant_id: 9).select(:id, 'row_number() OVER (PARTITION BY customer_id ORDER BY total DESC) AS rank').order(:id)
end

# Raw SQL and catalogs.

Patterns.define_pattern('find_by_sql') do
  Invoice.find_by_sql(['SELECT * FROM invoices WHERE tenant_id = ? AND total > ? ORDER BY id', 4, 500])
end
Patterns.define_pattern('UNION ALL of a customer') do
  ApplicationRecord.connection.select_rows(<<~SQL)
    SELECT issued_on, total FROM invoices WHERE customer_id = 14
    UNION ALL SELECT paid_at::date, -amount FROM payments WHERE customer_id = 14 ORDER BY 1, 2
  SQL
end
Patterns.define_pattern('schema introspection') do
  connection = ApplicationRecord.connection
  [connection.columns(:invoices).map(&:sql_type), connection.foreign_keys(:invoices).map(&:to_table), connection.primary_key(:invoices)]
end
