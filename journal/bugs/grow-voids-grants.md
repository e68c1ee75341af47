# Growing a cluster voided its grants, unannounced

Found by a tester, a model that had written none of the code. The manual's steps make a new folder.

**Cause.** `init` makes a new secret.

**Fix.** `init` and the manual say so, and the steps now include new grants. Keeping the secret would not save them: a granted folder holds the old
addresses, and an authority whose key is gone, which cannot vouch for the new controllers.

**Test.** `test_init_says_that_a_new_folder_voids_grants`.
