# A failed commit did not name the full disk

**Problem.** An independent check filled all gateways' disks to below the reserve. `frostproof retention`, which the alert recommends, timed out with "no majority of gateways confirmed it".

**Cause.** A failed read barrier said why the gateway was not ready, and a failed commit did not.

**Fix.** Both use `add_unreadiness`. The alert says that a period can be set only above the reserve.

Letting retention's commands into the reserve was considered and not built. A follower takes entries in order, so it would have to take all earlier ones too. And admission stops at twice the reserve, so mainly other files take a majority that far, and those can be deleted.

**Test.** `failed_commit_names_a_full_disk`.
