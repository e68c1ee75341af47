# A split kept the side without the state

Found by a tester, a model that had written none of the code.

**How it showed.** An empty newcomer went on from step 0, and the holder of step 63 was left out.

**Cause.** Sides were weighed only by their ranks.

**Fix.** A side with the state outweighs any without. See [custody](../custody.md).

**Test.** `test_of_two_equal_sides_the_one_with_the_state_goes_on` in `tests/client/simulation/test_custody.py`.
