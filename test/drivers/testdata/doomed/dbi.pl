use strict;
use warnings;
use DBI;

$| = 1;
my $db = DBI->connect('dbi:Pg:', undef, undef, {RaiseError => 1, PrintError => 0, AutoCommit => 0});
my @inserts = map { $db->prepare("insert into ledger values ('dbi', ?) returning clock_timestamp()", {pg_prepare_now => 1}) } 1 .. 2;
$_->execute(1) && $_->finish for @inserts;
print "open\n";
<STDIN>;
# Before it deallocates a statement in a failed transaction, it rolls back without a word.
@inserts = ();
print eval { $db->commit } ? 'committed' : $db->state;
$db->disconnect;
