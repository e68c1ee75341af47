# A power cut lost the note of a revocation

Found by a tester, a model that had written none of the code. After a restore the grant worked again.

**Cause.** The note was never synced. Nor did `init`, `rekey` and `grant` sync their folders.

**Fix.** All of them use the controllers' durable writes, which moved to `remote/durable.py`.

**Test.** `test_what_a_command_writes_to_a_folder_is_synced_with_its_name`.
