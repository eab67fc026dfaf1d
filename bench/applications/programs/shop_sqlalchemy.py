"""The shop in SQLAlchemy's ORM."""
import os

from sqlalchemy import BigInteger, Column, DateTime, ForeignKey, Integer, Text, create_engine, func, select
from sqlalchemy.dialects.postgresql import UUID, insert
from sqlalchemy.exc import SQLAlchemyError
from sqlalchemy.orm import declarative_base, relationship, sessionmaker

from serve import microseconds, serve

Base = declarative_base()
Session = sessionmaker(create_engine(os.environ["DATABASE_URL"], future=True), future=True)


class Account(Base):
    __tablename__ = "accounts"
    id = Column(BigInteger, primary_key=True)
    name = Column(Text)
    orders_count = Column(Integer)


class Order(Base):
    __tablename__ = "orders"
    id = Column(BigInteger, primary_key=True)
    account_id = Column(ForeignKey("accounts.id"))
    token = Column(Text)
    note = Column(Text)
    uuid = Column(UUID, server_default=func.gen_random_uuid())
    created_at = Column(DateTime(timezone=True), server_default=func.now())
    updated_at = Column(DateTime(timezone=True), server_default=func.now(), onupdate=func.now())
    account = relationship(Account)
    items = relationship("Item", cascade="all, delete-orphan")


class Item(Base):
    __tablename__ = "items"
    id = Column(BigInteger, primary_key=True)
    order_id = Column(ForeignKey("orders.id"))
    name = Column(Text)


class Tag(Base):
    __tablename__ = "tags"
    id = Column(Integer, primary_key=True)
    name = Column(Text)


def create(account_id, token):
    with Session.begin() as session:
        account = session.get(Account, int(account_id))
        order = Order(account=account, token=token, note=token, items=[Item(name=token + s) for s in "ab"])
        account.orders_count = Account.orders_count + 1
        session.add(order)
        session.flush()
        return [order.id, order.uuid, microseconds(order.created_at), *(item.id for item in order.items)]


def update(order_id, token):
    with Session.begin() as session:
        order = session.get(Order, int(order_id), with_for_update=True)
        order.note = token
        item = Item(order_id=order.id, name=token)
        session.add(item)
        session.flush()
        return [item.id]


def delete(order_id):
    with Session.begin() as session:
        order = session.get(Order, int(order_id))
        order.account.orders_count = Account.orders_count - 1
        session.delete(order)
        return [order_id]


def tag(name):
    with Session.begin() as session:
        upsert = insert(Tag).values(name=name).on_conflict_do_update(index_elements=[Tag.name], set_={"name": name})
        return [session.scalar(upsert.returning(Tag.id))]


def read(account_id):
    with Session() as session:
        newest = select(Order).filter_by(account_id=int(account_id)).order_by(Order.id.desc()).limit(10)
        return [order.id for order in session.scalars(newest)]


serve(SQLAlchemyError, create, update, delete, tag, read)
