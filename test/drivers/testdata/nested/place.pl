use strict;
use warnings;
use DBI;

sub place {
    my ($order) = @_;
    my $db = DBI->connect('dbi:Pg:', undef, undef, {RaiseError => 1, PrintError => 0, Warn => 0, AutoCommit => 0});
    my $insert = sub { $db->prepare('insert into parts values (?, ?) returning clock_timestamp()', {pg_prepare_now => 1})->execute($order, @_) };
    $insert->('outer');
    $db->pg_savepoint('a');
    $insert->('undone');
    $db->pg_rollback_to('a');
    eval { $insert->('optional') } or $db->pg_rollback_to('a');
    $db->commit;
}

for my $order (@ARGV) {
    next if fork;
    print "$order ", eval { place($order); 1 } ? 'ok' : $@ =~ s/\n/ /gr, "\n";
    exit;
}
1 while wait > 0;
