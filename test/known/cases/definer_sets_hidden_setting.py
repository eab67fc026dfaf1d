"""A SECURITY DEFINER function may change a setting that its caller may not read.

Steps: a superuser's function runs SET dynamic_library_path, and then RESET. An ordinary role calls it, and goes on.
Expected: the session goes on, as directly. A SET clause or SET LOCAL works.
Today: FATAL 08006. The proxy reads the value back as the session's user, and the server refuses that.
"""

from lib import ask, case


def steps(db):
    login = db.role("web")
    db.setup("""CREATE FUNCTION load() RETURNS int LANGUAGE plpgsql SECURITY DEFINER AS $$
                BEGIN SET dynamic_library_path = '$libdir:/opt'; RESET dynamic_library_path; RETURN 1; END $$""")
    session = db.connect(**login)
    answers = [ask(session, "SELECT load()"), ask(session, "SELECT 1")]
    assert answers == [1, 1], f"the answers were {answers}"


case(steps, direct=True)
