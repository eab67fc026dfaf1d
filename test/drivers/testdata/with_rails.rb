# Active Record sets up its session, looks up types, and keeps a cache of prepared statements.
require 'active_record'

ActiveRecord::Base.establish_connection(adapter: 'postgresql', statement_limit: 2, variables: { 'app.driver' => 'rails' })
db = ActiveRecord::Base.connection
db.create_table(:pallets) { |t| t.string :label }

class Pallet < ActiveRecord::Base; end

class Entry < ActiveRecord::Base
  self.table_name = 'ledger'
end

first = Pallet.create!(label: 'first')
Entry.create!(n: 1)
Entry.transaction do
  Entry.create!(n: 2)
  first.lock!.update!(label: 'locked')
  Entry.transaction(requires_new: true) do
    Entry.create!(n: 9)
    raise ActiveRecord::Rollback
  end
  db.execute('select gate()')
  raise 'the update is gone' unless Pallet.find_by(label: 'locked') && Pallet.where(id: first.id).exists?

  Entry.create!(n: 3)
end
Entry.create!(n: 4)
