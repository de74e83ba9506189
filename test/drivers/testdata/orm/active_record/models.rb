# frozen_string_literal: true

# The base class of the models of ../schema.sql.
class ApplicationRecord < ActiveRecord::Base
  self.abstract_class = true
end

class Currency < ApplicationRecord
end

class Tenant < ApplicationRecord
  has_many :customers
  has_many :invoices
  has_many :subscriptions, through: :customers
end

class Tag < ApplicationRecord
  has_many :invoice_tags
  has_many :invoices, through: :invoice_tags
end

class Plan < ApplicationRecord
  has_many :subscriptions, dependent: :restrict_with_exception
end

class Customer < ApplicationRecord
  belongs_to :tenant
  has_many :invoices, dependent: :destroy
  has_many :subscriptions, dependent: :destroy
  has_many :accounts, dependent: :destroy
  has_many :payments, through: :invoices
  has_many :plans, through: :subscriptions
  validates :email, uniqueness: { scope: :tenant_id, case_sensitive: false }
  scope :undeleted, -> { where(deleted_at: nil) }
end

class Account < ApplicationRecord
  belongs_to :customer
  belongs_to :currency, foreign_key: :currency_code
  has_many :subscriptions
  has_many :invoices
end

# A row that has the columns of both shard keys.
class AccountRecord < ApplicationRecord
  self.abstract_class = true
  belongs_to :customer
  belongs_to :tenant
  belongs_to :account

  # Returns the attributes that a child row copies.
  def slice_owner_ids
    { customer_id:, tenant_id:, account_id: }
  end
end

class Subscription < AccountRecord
  belongs_to :plan
  has_many :invoices, dependent: :nullify
  scope :active, -> { where(status: 'active') }
end

class Invoice < AccountRecord
  belongs_to :subscription, optional: true
  has_many :lines, -> { order(:id) }, class_name: 'InvoiceLine', dependent: :delete_all
  has_many :payments, dependent: :destroy
  has_many :invoice_tags, dependent: :delete_all
  has_many :tags, through: :invoice_tags
  has_one :last_payment, -> { order(paid_at: :desc) }, class_name: 'Payment'
  accepts_nested_attributes_for :lines, allow_destroy: true
  scope :unpaid, -> { where(status: 'open') }
end

class InvoiceLine < AccountRecord
  belongs_to :invoice
end

class Payment < AccountRecord
  belongs_to :invoice
end

class InvoiceTag < AccountRecord
  belongs_to :invoice
  belongs_to :tag
  before_validation { assign_attributes(invoice.slice_owner_ids) }
end

class Job < AccountRecord
end
