# Canonical encoding and the bundle file

## Problem

Blame compares hashes. If one package had two encodings, an honest coordinator's round could have two hashes, and the
same proof could collect its accusations under two proof hashes. Auditors also need files that they can read, and
that survive being saved on another system.

## Options

| option | result |
| --- | --- |
| postcard or Protocol Buffers | Rejected in the starting design: their decoders accept several encodings of one value. |
| Canonical JSON (RFC 8785) | Not built. It limits integers to 2^53, and would put base64 and a JSON writer on the signing path. |
| Borsh after a domain tag (chosen) | Fixed-width integers and length prefixes. The whole encoding is 12 lines of `docs/evidence.md`. |

Each tag ends in a zero byte, so no tag is a prefix of another. The tag matters: without it, an `Authorization` would be
a prefix of a `PolicyDecline`, and a `ShareEnvelope` is any 96 bytes.

The golden tests cut each encoding at every length, append a byte, and change each byte in three ways. Whatever
still decodes must encode to the same bytes.

## The bundle file

The file is JSON, and only the parsed values are hashed. The alternative, base64 of the canonical bytes, would be
unreadable, and would tempt us to add readable copies of names beside it that nothing verifies. The file holds a
version and the signed objects and nothing else; unknown and repeated keys are errors. Names and organizations come from the manifest. So a change to any
field is rejected, which a test shows with 315 mutations of an exclusion and 46 of an equivocation.

A 10-of-15 exclusion takes 2,444 bytes plus the message in the canonical encoding.

One hazard remains. `counter` is a JSON number of up to 64 bits, and a malicious coordinator chooses it. A tool that
rewrites the file through floating point changes a value above 2^53, and the bundle then proves nothing. It cannot
make a false bundle pass. The corpus has a case with the largest counter.
