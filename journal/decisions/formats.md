# Signature formats

## Typed statements

From the starting design: a request is a typed statement, and each member builds the message. The
alternative, opaque bytes, hides from a member's policy what it signs. `raw` is that alternative, so it
cannot share a group with another format.

## Key ids

securesystemslib rejects an empty DSSE `keyid`, so the envelope needs one. The OpenSSH fingerprint was
chosen over a hash of our own: `ssh-keygen` prints the same string, cosign 3.0 and securesystemslib 1.6
accept envelopes that carry it, and operator keys get a familiar fingerprint from the same function.

## The in-toto statement

It holds the name and the digest and nothing else. A timestamp would change the payload, and a rerun of
`frostproof sign` could no longer reattach to its earlier request.

A name policy is only as good as the agreement between the member's JSON parser and the verifier's. A
repeated key, or `"Name"` beside `"name"` for a parser that ignores case, could show each a different
subject. Rejecting such payloads would stop DSSE from carrying arbitrary bytes, so they are accepted but
have no subject names, and a policy that restricts names declines them.

## Libraries

`ssh-key` writes and parses the armored file. The signed SSHSIG message is ten lines of our own, compared
with the library's in a test, because the library returns an error for an empty namespace and
`build_message` must be total on unvalidated network input.
