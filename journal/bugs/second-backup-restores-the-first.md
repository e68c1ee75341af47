# The manual's backup, made twice, restored the older one

**Found by.** A model tester.

**How it showed.** `cp -a DATA /backups/monday` on a second Monday copied into the first backup. `restore` then took the outer, older store, and said nothing.

**Cause.** The recipe used a fixed name, and `restore` looked only at the top of the folder.

**Fix.** The recipe names a new folder by the time. `restore` refuses a folder that has a store one level down, and names that one. What a controller has set aside lies two levels down, so it does not count.

**Test.** The case `made_twice` of `test_a_refusal_names_its_cause_and_changes_nothing`.
