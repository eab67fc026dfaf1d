"""A trigger's result follows its own session's settings.

Steps: a trigger turns an expression into text, which the planner folds though it names a column or has a condition.
Sessions with and without bytea_output, extra_float_digits and quote_all_identifiers insert in turn.
Expected: each stores what it would on a connection of its own.
Guards against: keeping the plans of code that is not seen to fold anything.
"""

import time

from lib import case

FORMS = ["coalesce(1/3.0, new.f)", "CASE WHEN true THEN 'ab' ELSE new.b END", "greatest(1/3.0, NULL::float8)", "quote_ident(CASE WHEN 1 IS NOT NULL THEN 'a' END)"]
PLAIN = ["0.3333333333333333", r"\x6162", "0.3333333333333333", "a"]


def steps(db):
    db.setup(*(f"""CREATE TABLE t{i} (f float8, b bytea, v text);
        CREATE FUNCTION f{i}() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN new.v := ({form})::text; RETURN new; END$$;
        CREATE TRIGGER s BEFORE INSERT ON t{i} FOR EACH ROW EXECUTE FUNCTION f{i}()""" for i, form in enumerate(FORMS)))
    time.sleep(1)
    wrong = set()
    for i, form in enumerate(FORMS):
        for _ in range(3):
            insert = f"INSERT INTO t{i} DEFAULT VALUES RETURNING v"
            db.setup("SET bytea_output = escape; SET extra_float_digits = -10; SET quote_all_identifiers = on", insert)
            if (got := db.once(insert)) != PLAIN[i]:
                wrong.add(f"{form} stored {got}")
    assert not wrong, sorted(wrong)


case(steps, direct=True, replicas=0)
