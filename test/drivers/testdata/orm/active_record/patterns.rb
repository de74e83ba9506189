# frozen_string_literal: true

# The list of patterns, in the order of their definition.
module Patterns
  @patterns = {}

  def self.define_pattern(name, &pattern)
    @patterns[name] = pattern
    nil
  end

  def self.run_all
    @patterns.each do |name, pattern|
      puts ActiveSupport::JSON.encode({ name:, outcomes: [run_and_roll_back(pattern), run_pattern(pattern)] })
    end
    nil
  end

  # Returns the answer of pattern, or its database error.
  def self.run_pattern(pattern)
    { answer: ActiveSupport::JSON.encode(pattern.call) }
  rescue ActiveRecord::StatementInvalid => e
    { sqlstate: e.cause.result.error_field(PG::PG_DIAG_SQLSTATE), message: "#{e.message} #{e.sql}" }
  end

  # Runs pattern in a transaction, as a transactional test does, and discards its writes.
  def self.run_and_roll_back(pattern)
    ActiveRecord::Base.connection.begin_transaction(joinable: false)
    run_pattern(pattern)
  ensure
    ActiveRecord::Base.connection.rollback_transaction
  end
end
