# Forecasting what a failover would fail

**Decision.** The proxy rehearses one block of each kind: it runs the replay's own planner on a copy, off the event loop, and sends nothing. `SHOW UNREPLAYABLE` counts every block of that kind by the result.

## The problem

The forecast guessed from a statement's draws on sequences. It gave PostGraphile 100%, and 20 of its 56 interrupted blocks were rescued. It missed every `hidden_clock`, `hidden_currval` and `values_reordered`, and anything shown of `random()` or `clock_timestamp()`.

## Options

| Option | Verdict |
|---|---|
| More rules of its own | They would drift from the replay's, as these had |
| Replay a sample on a server | The truest, but it draws on sequences, takes locks and runs triggers |
| Plan every block | Parsing and deparsing take far longer than the proxy's whole share of a transaction |
| **Plan one block for each sequence of shapes** | Chosen. Later ones cost a hash and a lookup. A statement that cannot bear on the result is marked so once, and is not recorded again |

The planner refuses some replays by itself. For the rest a failover relies on the server giving other rows, so the rehearsal needs a stand-in: `generated/unkept.go` follows what the planned text still makes anew to the statement's columns.
That part is a guess, and no replay depends on it.

## How good it is

`TestTheForecastAgreesWithAFailover` runs the blocks that other tests put through real failovers. It agrees on all but four of about 70. It misses a trigger that skips rows and a missing privilege.
It wrongly lists a trigger that replaces an id with a constant, and a draw after the block's own `RESTART IDENTITY`.

Rehearsals first went through `World.Compute`. That moved the random numbers of the seeded simulations, and let forecasts take the parser's slots from waiting clients. They now run one at a time.
