<?php
// Places orders until its input ends, and prints what it was told of each.

$db = new PDO('pgsql:', null, null, [PDO::ATTR_ERRMODE => PDO::ERRMODE_EXCEPTION]);
stream_set_blocking(STDIN, false);

function place(PDO $db, string $order) {
    $db->beginTransaction();
    $time = mt_rand(0, 2) ? 'clock_timestamp()' : 'placed'; // a replay can match only the second
    $insert = $db->prepare("insert into orders (name) values (?) returning id, $time");
    $insert->execute([$order]);
    $id = $insert->fetchColumn();
    $db->prepare('update stock set sold = sold + 1 where item = ?')->execute([mt_rand(1, 200)]);
    $insert = $db->prepare('insert into lines values (?, 1), (?, 2)');
    $insert->execute([$id, $id]);
    usleep(mt_rand(0, 10000));
    $insert = null;
    $db->commit();
}

for ($n = 0; fread(STDIN, 1) === '' && !feof(STDIN); $n++) {
    $order = "$argv[1]-$n";
    try {
        place($db, $order);
        echo "$order ok\n";
    } catch (PDOException $e) {
        echo "$order {$e->getCode()}\n";
        if ($db->inTransaction()) $db->rollBack();
    }
}
