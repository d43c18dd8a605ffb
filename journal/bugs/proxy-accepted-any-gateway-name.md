# HAProxy checked no gateway's name, and ran as root

**Found by** an independent check.

**How it showed.** With the TLS options that the file prescribed, the proxy sent an admin token to a server whose certificate had another name.

**Cause.** `ssl verify required` checks only the chain. The file also had no `user`.

**Fix.** The options include `verifyhost`. They go only into the gateways' backends: the comment said "each default-server line", and in `defaults` they break the link between the tiers.
HAProxy also changes to the user and group `haproxy`. The first attempt kept the second tier's socket file of mode 600. If that user could not enter its directory, HAProxy started and then answered every call with 503. The second made the socket abstract. Two processes cannot bind one, so a reload with `-sf` and without `-W` pauses the old process, and 2.6.12 then crashed in each of three trials. So the default stays a file in HAProxy's own directory, and only a `FROSTPROOF_SOCKET` that the operator sets is abstract. The other files of `deploy/` were read and left: each unit has its own user and no capability, and the udev rule exposes no secret.

**Cost.** With `FROSTPROOF_SOCKET`, a reload needs `-W`, and the socket has no mode. A local user can call the gateways through it, still only with a token, and could bind its name while a stopping HAProxy repeats calls.

**Test.** `stock_tool_haproxy_drops_root_and_verifies_the_gateways_name`, which takes the options from the file's comment.
