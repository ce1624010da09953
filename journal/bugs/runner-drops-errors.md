# The guest's runner took errors for answers

[The review of its dropped errors](../runner-errors.md) has how each showed, its cause and its fix.

**Test.** `tests/defects/job/runner-drops-errors`.

**Cost.** None.
