\set id random(0, 2000)
select ref from drill_orm_0.orders where id = :id;
