# A spare gets a hook's count without the file that the count opens

A model listed it as it worked on earlier fixes, and another showed it in one process. The spare's hook never opens its file.

**Cause.** The count is copied, and the file cannot be.

**Fix.** Open. None was tried.

**Test.** `test_a_spare_gets_no_hooks_count_without_the_file_that_it_opens`, which is expected to fail.
