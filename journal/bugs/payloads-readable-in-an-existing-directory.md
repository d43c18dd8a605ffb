# Payloads were readable by all users in an existing `data_dir`

**Problem.** An independent check noted that in a `data_dir` which the operator had created with mode 0755, any user could read the log and the value log.

**Cause.** Only a `data_dir` that the gateway created got mode 0700, and `state` and `log` relied on that.

**Fix.** Both are created with mode 0700, by a restore too. Existing directories keep their mode, which an operator may have chosen; the changelog says to check it.

**Test.** `restore_refuses_a_running_gateway_and_hides_its_copy_from_other_users`.
