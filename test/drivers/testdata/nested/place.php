<?php
function place(string $order): void
{
    $db = new PDO('pgsql:', null, null, [PDO::ATTR_ERRMODE => PDO::ERRMODE_EXCEPTION]);
    $insert = fn ($part) => $db->prepare('insert into parts values (?, ?) returning clock_timestamp()')->execute([$order, $part]);
    $db->beginTransaction();
    $insert('outer');
    $db->exec('savepoint a');
    $insert('undone');
    $db->exec('rollback to a');
    try {
        $insert('optional');
    } catch (PDOException) {
        $db->exec('rollback to a');
    }
    $db->commit();
}

foreach (array_slice($argv, 1) as $order) {
    if (pcntl_fork() == 0) {
        try {
            place($order);
            exit("$order ok\n");
        } catch (PDOException $e) {
            exit("$order " . json_encode($e->getMessage()) . "\n");
        }
    }
}
while (pcntl_wait($status) > 0);
