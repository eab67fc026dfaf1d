# A change that is undone under a statement

Status: open. Case: `change_undone_under_a_statement`.

A function is replaced, and put back, while one statement runs on the primary. If the statement calls the definition between the two,
and that makes a setting, the session silently lacks the setting afterwards. PostgreSQL alone keeps it. It was found in a race of short
reads with DDL that flipped a definition, and ea48181 has it too.

By reading, `judgedAgain` compares the statement's first analysis with that of the newest catalog. They are equal, so nothing is read back.

No fix has been tried. One to try: if an object that the statement uses has been changed twice within the attempt, read the backend back as after free text.
