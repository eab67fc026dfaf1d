<?php
// PDO prepares every statement under a name, and deallocates it when the object goes.

function check($condition, $what) {
    if (!$condition) throw new Exception($what);
}

$db = new PDO('pgsql:', null, null, [PDO::ATTR_ERRMODE => PDO::ERRMODE_EXCEPTION]);
$db->exec("set app.driver = 'pdo'");
$record = fn($n) => $db->prepare('insert into ledger (n) values (?)')->execute([$n]);

$db->exec('create table parcels (id serial, label text)');
$db->prepare('insert into parcels (label) values (?)')->execute(['first']);
check($db->lastInsertId() == 1, 'lastInsertId');
$db->pgsqlCopyFromArray('parcels', ["7\tcopied"]);

$record(1);
$db->beginTransaction();
$record(2);
$cursor = $db->prepare('select label from parcels order by id', [PDO::ATTR_CURSOR => PDO::CURSOR_SCROLL]);
$cursor->execute();
check($cursor->fetchColumn() == 'first', 'the first row');
$db->query('select gate()');
check($cursor->fetchColumn() == 'copied', 'the second row');
$cursor = null;
$record(3);
$db->commit();
$record(4);
