# frozen_string_literal: true

# Runs every pattern and prints its outcomes as one line of JSON. See patternResult in ../../../orm_test.go.

require 'active_record'
require_relative 'patterns'
require_relative 'models'
require_relative 'reads'
require_relative 'writes'

ActiveRecord::Base.establish_connection(adapter: 'postgresql', database: ENV.fetch('PGDATABASE'))
Patterns.run_all
