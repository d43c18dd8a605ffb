# A second OpenPGP signature failed `verify`, and a rerun deleted it

**Problem.** The parser read only the bytes that `sign` writes: one armored packet. During a change of keys a file has two signatures, and `gpg --dearmor` makes binary files and keys.

| option | result |
| --- | --- |
| An OpenPGP library | It would parse and verify every algorithm, in a crate that each signer links. Only packet boundaries are needed. |
| Split the file into packets, and compare each with the group's layout | Chosen. Other packets are opaque, and are written back unchanged. |

A packet that is no signature makes the file invalid, since a verifier would output the content of a literal data packet. A cleartext file may name several hashes, and no other header.
The replacement of a postdated signature keeps the others too. Armor headers are not kept, because each block is encoded again, which repairs its checksum.

A file that the parser rejected was still replaced, with the same loss: `gpg --enarmor` adds an armor header, which a cleartext file must not have. `verify` stays strict, and a rerun now recovers every intact block.

A file without the group's signature is still replaced: nothing shows that the others sign the present content. The SSH and minisign formats have one signature for each file.
