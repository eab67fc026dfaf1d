require 'active_record'
require 'active_record/connection_adapters/postgresql_adapter'

def place(order)
  db = ActiveRecord::Base.connection
  insert = ->(part) { db.exec_query('insert into parts values ($1, $2) returning clock_timestamp()', 'insert', [order, part], prepare: true) }
  db.transaction do
    insert['outer']
    db.transaction(requires_new: true) do
      insert['undone']
      raise ActiveRecord::Rollback
    end
    begin
      db.transaction(requires_new: true) { insert['optional'] }
    rescue ActiveRecord::StatementInvalid
      nil
    end
  end
end

ActiveRecord::Base.establish_connection(adapter: 'postgresql')
ARGV.each do |order|
  fork do
    place(order)
    puts "#{order} ok"
  rescue StandardError => e
    puts "#{order} #{e.message.inspect}"
  end
end
Process.waitall
