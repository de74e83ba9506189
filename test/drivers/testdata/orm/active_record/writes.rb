# frozen_string_literal: true

# Writes of a billing application.
# No answer has a generated id, and no pattern reads what another one writes, so a refusal does not change later answers.

INVOICE_COLUMNS = %i[number status total memo].freeze

Patterns.define_pattern('create with a serial key') do
  Customer.create!(tenant_id: 1, email: 'new@example.com', name: 'New').reload.email
end

Patterns.define_pattern('create with a UUID key') do
  Customer.find(45).accounts.create!(tenant_id: 10, name: 'third').reload.name
end

Patterns.define_pattern('create in a transaction') do
  Customer.transaction do
    customer = Tenant.find(2).customers.create!(email: 'signup@example.com', name: 'Signup')
    account = customer.accounts.create!(tenant_id: 2, name: 'main')
    account.subscriptions.create!(customer:, tenant_id: 2, plan: Plan.find_by!(code: 'team'))
    customer.subscriptions.pluck(:plan_id, :status)
  end
end

Patterns.define_pattern('find_or_create_by') do
  Array.new(2) { Customer.create_with(name: 'Once').find_or_create_by!(tenant_id: 3, email: 'once@example.com').id }.uniq.size
end

Patterns.define_pattern('insert_all with generated keys') do
  rows = Array.new(10) { |index| { tenant_id: 1 + index, email: "import#{index}@example.com", name: 'Import' } }
  Customer.find(Customer.insert_all(rows).rows.flatten).map(&:email)
end

Patterns.define_pattern('insert_all for many customers') do
  rows = Subscription.order(:id).limit(20).map { |row| { queue: 'renewal', priority: row.id, **row.slice_owner_ids } }
  Job.insert_all!(rows, returning: %w[priority]).rows
end

Patterns.define_pattern('nested attributes') do
  owner_ids = Subscription.find(29).slice_owner_ids
  lines_attributes = [10, 20].map { |amount| { description: 'usage', amount:, **owner_ids } }
  invoice = Invoice.create!(number: 'NEW1', lines_attributes:, **owner_ids)
  invoice.update!(lines_attributes: [{ id: invoice.lines.first.id, _destroy: true }])
  invoice.reload.lines.pluck(:amount)
end

Patterns.define_pattern('upsert_all') do
  existing = Invoice.find(91)
  rows = [existing.number, 'NEW2'].map { |number| { number:, total: 5, **existing.slice_owner_ids } }
  Invoice.upsert_all(rows, unique_by: %i[account_id number])
  existing.customer.invoices.order(:number).pluck(*INVOICE_COLUMNS)
end

Patterns.define_pattern('upsert_all by primary key') do
  subscriptions = Subscription.where(id: 81..88).order(:id)
  Subscription.upsert_all(subscriptions.map { |row| row.attributes.merge('quantity' => row.id) })
  subscriptions.reload.pluck(:quantity)
end

Patterns.define_pattern('create_or_find_by') do
  existing = Invoice.find(97)
  Invoice.create_or_find_by!(number: existing.number, **existing.slice_owner_ids).id
end

Patterns.define_pattern('dup') do
  Invoice.find(103).dup.update!(number: 'COPY')
  Invoice.where(customer_id: 18).order(:number).pluck(*INVOICE_COLUMNS)
end

Patterns.define_pattern('update') do
  Invoice.find(109).tap { |invoice| invoice.update!(status: 'paid') }.reload
end

Patterns.define_pattern('optimistic locking') do
  current, stale = Array.new(2) { Customer.find(19) }
  current.update!(name: 'First')
  stale.update!(name: 'Second')
rescue ActiveRecord::StaleObjectError
  stale.reload.slice(:name, :lock_version)
end

Patterns.define_pattern('increment and touch') do
  customer = Customer.find(20).increment!(:balance, 5).reload
  [customer.touch(:deleted_at), customer.reload.balance]
end

Patterns.define_pattern('update_counters') do
  [Subscription.update_counters([41, 43, 45], quantity: 2), Subscription.find([41, 43, 45])]
end

Patterns.define_pattern('update_all with SQL') do
  customers = Customer.where(id: 21..23).order(:id)
  [customers.update_all("metadata = metadata || '{\"notified\": true}', deleted_at = now()"), customers.pluck(:metadata)]
end

Patterns.define_pattern('update_all with joins') do
  row_count = Invoice.joins(:customer).where(customers: { email: 'billing22@example.com' }).update_all(memo: 'reminded')
  [row_count, Invoice.where(memo: 'reminded').order(:id).ids]
end

Patterns.define_pattern('update_all from a subquery') do
  invoices = Invoice.where(customer_id: 23)
  invoices.update_all('total = (SELECT coalesce(sum(amount), 0) FROM invoice_lines WHERE invoice_id = invoices.id)')
  invoices.order(:id).pluck(:total)
end

Patterns.define_pattern('update_all with limit') do
  row_count = Job.where(queue: 'export').order(priority: :desc, id: :asc).limit(4).update_all(locked_by: 'limit')
  [row_count, Job.where(locked_by: 'limit').order(:id).ids]
end

Patterns.define_pattern('update_all with limit of a customer') do
  invoices = Customer.find(24).invoices
  [invoices.order(:issued_on).limit(2).update_all(memo: 'oldest'), invoices.order(:id).pluck(:memo)]
end

Patterns.define_pattern('in_batches') do
  Job.where(queue: 'report').in_batches(of: 5).update_all(locked_by: 'batch')
  Job.where(locked_by: 'batch').count
end

Patterns.define_pattern('with_lock') do
  invoice = Invoice.find(146)
  invoice.with_lock do
    invoice.payments.create!(provider: 'card', amount: invoice.total, **invoice.slice_owner_ids)
    invoice.update!(status: 'paid')
  end
  invoice.payments.sum(:amount)
end

Patterns.define_pattern('transfer between customers') do
  customers = Customer.where(id: [27, 28]).order(:id)
  Customer.transaction { customers.lock.zip([-10, 10]) { |row, difference| row.update!(balance: row.balance + difference) } }
  customers.pluck(:balance)
end

Patterns.define_pattern('dequeue with SKIP LOCKED') do
  Job.transaction { Job.where(queue: 'email').order(priority: :desc, id: :asc).lock('FOR UPDATE SKIP LOCKED').first.destroy! }
end

Patterns.define_pattern('reserve jobs in one statement') do
  batch = Job.where(queue: 'webhook', locked_by: nil).order(:priority, :id).limit(3).lock('FOR UPDATE SKIP LOCKED').select(:id)
  Job.find_by_sql(["UPDATE jobs SET locked_by = ? WHERE id IN (#{batch.to_sql}) RETURNING *", 'worker']).sort_by(&:id)
end

Patterns.define_pattern('delete_all with limit') do
  jobs = Job.where(queue: 'cleanup').order(:id)
  [jobs.limit(5).delete_all, jobs.ids]
end

Patterns.define_pattern('delete_all with joins') do
  Payment.joins(:invoice).where(invoices: { number: %w[INV0187 INV0195] }).delete_all
end

Patterns.define_pattern('destroy_by') do
  Job.destroy_by(queue: 'retry', priority: 0..3).map(&:id).sort
end

Patterns.define_pattern('destroy with dependents') do
  [Customer.find(30).destroy!.destroyed?, Invoice.where(customer_id: 30).count]
end

Patterns.define_pattern('destroy with nullify') do
  Subscription.find(61).destroy!
  Invoice.where(customer_id: 31, subscription: nil).order(:id).ids
end

Patterns.define_pattern('assign has_many through') do
  invoice = Invoice.find(200)
  invoice.update!(tag_ids: [2, 3])
  invoice.reload.tags.order(:name).pluck(:name)
end

Patterns.define_pattern('nested transaction') do
  Invoice.transaction do
    Invoice.find(205).update!(memo: 'committed')
    Invoice.transaction(requires_new: true) do
      Invoice.find(217).update!(memo: 'discarded')
      raise ActiveRecord::Rollback
    end
  end
  Invoice.find([205, 217]).map(&:memo)
end

Patterns.define_pattern('reassign to another customer') do
  jobs = Job.where(queue: 'sync')
  [jobs.update_all(Subscription.find(71).slice_owner_ids), jobs.order(:id).pluck(:id, :customer_id)]
end

Patterns.define_pattern('write a reference table') do
  plan = Plan.create!(code: 'enterprise', price: 900)
  plan.update!(price: 1800)
  [plan.reload.price, plan.destroy!.destroyed?]
end

Patterns.define_pattern('lock a tenant') do
  Tenant.find(3).then { |tenant| tenant.with_lock { tenant.name } }
end

Patterns.define_pattern('notify as Action Cable does') do
  Invoice.connection.execute("NOTIFY invoices, '17'").cmd_status
end

Patterns.define_pattern('advisory lock') do
  Invoice.transaction do
    Invoice.connection.execute('SELECT pg_advisory_xact_lock(38)')
    last = Invoice.where(customer_id: 38).order(:number).last
    Invoice.create!(number: "#{last.number}A", **last.slice_owner_ids).number
  end
end

Patterns.define_pattern('copy lines with INSERT SELECT') do
  Invoice.connection.execute(<<~SQL)
    INSERT INTO invoice_lines (customer_id, tenant_id, account_id, invoice_id, description, amount)
    SELECT customer_id, tenant_id, account_id, 229, description, -amount FROM invoice_lines WHERE invoice_id = 231 ORDER BY id
  SQL
  Invoice.find(229).lines.pluck(:description, :amount)
end
