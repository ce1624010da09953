# Two waits for a bad disk grew, and never came down

**Who found it.** A separate review of the design, by reading.

**How it showed.** It was not seen on real nodes. After five late claims in a node's life, a hung disk there would hold up every later repair for 60 s in place of 3. After seven failures, however far apart, a mended disk would rest for ten minutes.

**Cause.** Both waits double, and nothing reset them.

**Fix.** A claim that is met within the first 3 s resets its patience. Only a view that asks something of the node counts. A disk that has been good for ten minutes starts again from a rest of 5 s.

**Test.** `patience_comes_down_after_a_prompt_answer_but_not_after_a_slow_one` in `membership`, and `rest_grows_with_each_relapse_and_comes_down_after_a_good_spell` in `node`.

**Cost.** A disk that is slow only now and then can lose a claim each time, which costs a view.
