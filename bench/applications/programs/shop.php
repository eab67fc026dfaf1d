<?php
// The shop in PDO. ../shop.go describes the requests.

class Shop
{
    public function __construct(public PDO $db) {}

    private function run(string $sql, ...$values): PDOStatement
    {
        $statement = $this->db->prepare($sql);
        $statement->execute($values);
        return $statement;
    }

    private function addItem($order, $name): string
    {
        $this->run('insert into items (order_id, name) values (?, ?)', $order, $name);
        return $this->db->lastInsertId('items_id_seq');
    }

    public function create($account, $token): array
    {
        $this->db->beginTransaction();
        $this->run('select name from accounts where id = ?', $account);
        $this->run('insert into orders (account_id, token, note) values (?, ?, ?)', $account, $token, $token);
        $id = $this->db->lastInsertId();
        $items = [$this->addItem($id, "{$token}a"), $this->addItem($id, "{$token}b")];
        [$uuid, $created] = $this->run('select uuid, created_at from orders where id = ?', $id)->fetch();
        $this->db->commit();
        return [$id, $uuid, (new DateTime($created))->format('Uu'), ...$items];
    }

    public function update($id, $token): array
    {
        $this->db->beginTransaction();
        $this->run('update orders set note = ?, updated_at = now() where id = ?', $token, $id);
        $item = $this->addItem($id, $token);
        $this->db->commit();
        return [$item];
    }

    public function delete($id): array
    {
        $this->db->beginTransaction();
        $this->run('delete from items where order_id = ?', $id);
        $this->run('delete from orders where id = ?', $id);
        $this->db->commit();
        return [$id];
    }

    public function tag($name): array
    {
        return [$this->run('insert into tags (name) values (?) on conflict (name) do update set name = excluded.name returning id', $name)->fetchColumn()];
    }

    public function read($account): array
    {
        return $this->run('select * from orders where account_id = ? order by id desc limit 10', $account)->fetchAll(PDO::FETCH_COLUMN);
    }
}

$shop = new Shop(new PDO('pgsql:'));
while ($line = fgets(STDIN)) {
    $words = explode(' ', trim($line));
    try {
        echo 'ok ' . implode(' ', $shop->{$words[0]}(...array_slice($words, 1))) . "\n";
    } catch (PDOException $e) {
        echo 'error ' . json_encode($e->getMessage()) . "\n";
        if ($shop->db->inTransaction()) {
            $shop->db->rollBack();
        }
    }
}
