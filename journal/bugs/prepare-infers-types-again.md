# Another backend settled anew what a statement's first preparing had

Status: fixed
Cases: `sql_prepare_infers_types_again`, `describe_of_replaced_execute`, D26

**Found by** the tester of the drivers, a model, and by the transcripts. After a change of `search_path`, the same `EXECUTE` stored 07:00 on one backend and 12:00 on another.
And Describe of a prepared `EXECUTE s` gave the columns of a later `s`.

**Cause.** Each further backend ran the `PREPARE` again, and inferred its parameters' types under the path of that moment. It likewise looked `s` up again.

**Fix.** A statement with parameters is prepared again by a Parse of its body, with the types that it was first described with. An `EXECUTE` keeps its first description.

**Cost.** One more Describe when a client parses an `EXECUTE`. A function that reads `pg_prepared_statements` may find such a statement with `from_sql` false.

**Test.** `test/protocol/testdata/what-prepare-fixes.txt`, while backends change hands.
