<?php
$db = new PDO('pgsql:', null, null, [PDO::ATTR_ERRMODE => PDO::ERRMODE_EXCEPTION]);
$db->beginTransaction();
$insert = $db->prepare("insert into ledger values ('pdo', ?) returning clock_timestamp()");
$insert->execute([1]);
$cursor = $db->prepare('select 1', [PDO::ATTR_CURSOR => PDO::CURSOR_SCROLL]);
$cursor->execute();
echo "open\n";
fgets(STDIN);
try {
    $cursor = $insert = null; // it sends CLOSE and DEALLOCATE, and ignores the replies
    $db->commit();
    echo 'committed';
} catch (PDOException $e) {
    echo $e->getCode();
}
