-- An ORM keeps accounts.orders_count itself. Other programs leave it to this trigger.
create function count_orders() returns trigger language plpgsql as $$
begin
    if tg_op = 'INSERT' then
        update accounts set orders_count = orders_count + 1 where id = new.account_id;
    else
        update accounts set orders_count = orders_count - 1 where id = old.account_id;
    end if;
    return null;
end $$;
create trigger count_orders after insert or delete on orders for each row execute function count_orders();
