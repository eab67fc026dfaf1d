# DBD::Pg prepares a statement at its second use, and deallocates it when the handle goes.
use strict;
use warnings;
use DBI;

my $db = DBI->connect('dbi:Pg:', undef, undef, {RaiseError => 1, PrintError => 0});
$db->do("set app.driver = 'dbi'");
my $record = $db->prepare('insert into ledger (n) values (?)');

$db->do('create table crates (id serial primary key, label text)');
$db->do('insert into crates (label) values (?)', undef, 'first');
$db->last_insert_id(undef, undef, 'crates', undef) == 1 or die 'last_insert_id';

$record->execute(1);
$db->begin_work;
$record->execute(2);
$db->pg_savepoint('mistake');
eval { $db->do('select 1/0') } and die 'no error';
$db->pg_rollback_to('mistake');
$db->do('select gate()');
$db->ping == 3 or die 'ping';
$record->execute(3);
undef $record;
$db->commit;
$db->do('insert into ledger (n) values (4)');
