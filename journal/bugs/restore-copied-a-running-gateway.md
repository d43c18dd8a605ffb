# A restore copied a running gateway's directory

**Problem.** An independent check noted that `gateway restore` accepts the directory of a gateway that still runs. The copy is then of no single moment, and lacks what the gateway acknowledges afterwards.

**Cause.** Only the manual demanded a stopped gateway.

**Fix.** The restore holds a shared lock on the source while it reads it, which needs no write access and excludes a gateway. This costs nothing.

**Test.** `restore_refuses_a_running_gateway_and_hides_its_copy_from_other_users`.
