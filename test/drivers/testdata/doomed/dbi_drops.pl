# The driver drops the error of the call that the argument names, and then destroys a prepared handle.
use strict;
use warnings;
use DBI;
use DBD::Pg ':async';

$| = 1;
my $db = DBI->connect('dbi:Pg:', undef, undef, {RaiseError => 1, PrintError => 0, AutoCommit => 0});
my $told = eval {
    {
        my $insert = $db->prepare('insert into ledger values (?, ?)');
        $insert->execute('dbi', $_) for 1, 2;
        my $read = $db->prepare('select *, clock_timestamp() from ledger');
        $read->execute;
        print "open\n";
        <STDIN>;
        if ($ARGV[0] eq 'finish') {
            my $later = $db->prepare('select 1', {pg_async => PG_ASYNC});
            $later->execute;
            $later->finish;
        } else {
            $read->pg_canonical_names;
        }
    }
    $db->do("insert into ledger values ('dbi', 3)");
    $db->commit;
    'committed';
} // $db->state;
$db->rollback;
die 'a statement was left' if $db->selectrow_array("select count(*) from pg_prepared_statements where name ~ '^dbdpg_'");
$db->commit;
print $told;
