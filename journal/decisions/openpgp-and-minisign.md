# OpenPGP and minisign

## Problem

Both sign a bare hash. If members accepted one, a requester could submit the hash of an OpenPGP subkey binding, and from then on sign with that subkey alone.

## OpenPGP

| option | outcome |
| --- | --- |
| The client sends the hash | Allows the subkey binding. |
| The client sends the hash function's state, and members append the trailer | Files of any size. Its safety would rest on the compression function under a state that the requester chooses, and members would not see the document. |
| The client sends the document | Chosen. The payload limit applies, which suits `Release` files and checksum lists. |

The certification statement names its key and user id, so that a message still depends on the statement alone. Members and gateways check both against the group;
without that check it would certify anyone's key. The issuer is in the unhashed area for the same reason. The key's creation time is a constant, since
the manifest has no time and the fingerprint covers it.

OpenPGP may share a group with `dsse` and `sshsig`. To pass as a hash, such a message needs a digest that begins with a valid DSSE header, at least 12 nearly fixed bytes.

The packets are encoded here and not by a library. Members of different releases must hash identical bytes, and a library may add subpackets in
any version. It would also bring RSA and symmetric ciphers into every signer. GnuPG checks the encoding in the tests, including signatures with a leading zero byte.

`frostproof sign` uses the file's modification time as the creation time. With the current time, each rerun would be a new request.

## minisign

Its legacy mode signs the file itself, and its default signs a BLAKE2b digest. Either can pass as another format, so it is exclusive, like `raw`.
The second signature covers the first, so a file takes two requests in turn. Chaining them in the gateway would save the client one call, and would need a second kind of stored request.
