import sqlalchemy as sa
from sqlalchemy import orm

engine = sa.create_engine("postgresql+psycopg2://", future=True, connect_args={"options": "-c app.driver=sqlalchemy"})
Base = orm.declarative_base()


class Truck(Base):
    __tablename__ = "sqlalchemy_trucks"
    id = sa.Column(sa.Integer, primary_key=True)
    plate = sa.Column(sa.Text, unique=True)
    loads = orm.relationship("Load", cascade="all, delete-orphan")


class Load(Base):
    __tablename__ = "sqlalchemy_loads"
    id = sa.Column(sa.Integer, primary_key=True)
    truck_id = sa.Column(sa.ForeignKey(Truck.id))
    tonnes = sa.Column(sa.Integer)


Base.metadata.create_all(engine)
ledger = sa.Table("ledger", sa.MetaData(), autoload_with=engine, implicit_returning=False)

with orm.Session(engine) as session:
    session.add(Truck(plate="A1", loads=[Load(tonnes=3), Load(tonnes=4)]))
    session.execute(ledger.insert().values(n=1))
    session.commit()

    truck = session.scalars(sa.select(Truck).with_for_update()).one()
    truck.loads[0].tonnes += 10
    session.flush()
    session.execute(ledger.insert().values(n=2))
    session.execute(sa.text("select gate()"))
    session.execute(ledger.insert().values(n=3))
    session.commit()

    try:
        with session.begin_nested():
            session.add(Truck(plate="A1"))
        raise AssertionError("a duplicate went in")
    except sa.exc.IntegrityError:
        session.execute(ledger.insert().values(n=4))
    session.commit()

with engine.connect().execution_options(isolation_level="SERIALIZABLE", stream_results=True) as conn:
    assert sum(conn.scalars(sa.select(Load.tonnes))) == 17
