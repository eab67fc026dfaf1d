require 'active_record'

$stdout.sync = true
ActiveRecord::Base.establish_connection(adapter: 'postgresql')
db = ActiveRecord::Base.connection
begin
  db.transaction do
    db.exec_query("insert into ledger values ('rails', $1) returning clock_timestamp()", 'insert', [1], prepare: true)
    puts 'open'
    $stdin.gets
    db.clear_cache! # it sends DEALLOCATE, and rescues any error
  end
  print 'committed'
rescue ActiveRecord::StatementInvalid => e
  print e.cause.result.error_field(PG::PG_DIAG_SQLSTATE)
end
