# A spare lacked a trainer's attribute that began on its class

**Open.** The change that this describes [was undone](filling-in-place-broke-ordinary-loops.md).

**Found by** a tester, which is a model, on real processes. A scheduler read `self.tokens_seen`, and the spare trained at another rate, with no error.

**Cause.** Only the attributes that the object itself had as the loop began were followed.

**The try.** A class's numbers, strings and None count as if `__init__` had set them.

**Limits.** An attribute that has no value at all before the loop, and that the hook only reads, is still missed.

**Test.** `test_a_spare_gets_a_trainers_attribute_that_began_on_its_class` in `tests/torch_backend/test_ordinary_loops.py`.

**Closed.** A `Job` now [resumes from its named state](../resume.md). The case `class_attribute` in `tests/torch_backend/job/habits.py` is stopped in its first steps as it is written, and gives the same bits once it follows the rules.
