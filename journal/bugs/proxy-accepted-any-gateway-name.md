# HAProxy checked no gateway's name, and ran as root

**Found by** an independent check.

**How it showed.** With the TLS options that the file prescribed, the proxy sent an admin token to a server whose certificate had another name.

**Cause.** `ssl verify required` checks only the chain. The file also had no `user`.

**Fix.** The options include `verifyhost`. They go only into the gateways' backends: the comment said "each default-server line", and in `defaults` they break the link between the tiers.
HAProxy also changes to the user and group `haproxy`. The second tier keeps its socket of mode 600, now owned by that user. An abstract socket would need no directory, but any local user could connect to it, or bind it during a reload. The other files of `deploy/` were read and left: each unit has its own user and no capability, and the udev rule exposes no secret.

**Cost.** That user must be able to enter the directory of `FROSTPROOF_SOCKET`.

**Test.** `stock_tool_haproxy_drops_root_and_verifies_the_gateways_name`, which takes the options from the file's comment.
