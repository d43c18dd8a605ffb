# From key packages to a manifest

## Problem

2,500 organizations hold 60,000 key packages. The registry must merge their public parts, say who is
late, and get each organization's signature over descriptors that exist only after the merge.

## Options

| option | why not, or why |
| --- | --- |
| Derive the groups from whatever the signers send | Any signer could create or join a group, and a missing share has no name, only a count. |
| The registry lists signers' keys and groups' members; signers send only public shares | Chosen. A missing share names its signer. The plan for 4,000 groups is 1.4 MB of generated TOML. |
| One `PublicKeyPackage` per group, from any member | It does not say which organization holds which identifier. |

Public shares travel unsigned. A forged one fails the polynomial check or the owner's own
`manifest enroll`, and gateways load no group without its members' enrollments.

Extracts leave enrollments out: a signer in 2,000 groups has a 140 kB enrollment, which would otherwise
be copied into the extract of every signer that shares a group with it. Even so, the 2,500 extracts total
350 MB of indented JSON, against 22 MB for the manifest.

The starting design says that entries are never deleted. Nodes cannot enforce that for requesters,
because an extract drops a requester when no group in it lists that name. `manifest build` enforces it.

## Testing the guide

`docs/setup.md` is the test's script, so the two cannot drift apart. Extending that test to move a gateway
found that a reload changed every address except the replicas' own: the moved gateway never heard from
the leader again. The timings of the bulk path are in the guide.

## Timings on a busy machine

Each command takes any number of groups. These are single runs of a release build for 4,000 groups, 2,500
signers and 60,000 shares, on a 32-core machine that was busy with other work, so CPU time (user and
system) is the reliable figure.

| command | wall | CPU |
| --- | --- | --- |
| `keys import`, one signer in 2,000 groups | 0.09 s | 0.3 s |
| `keys import`, all 2,500 signers, 8 at a time | 7.4 s | 25 s |
| `manifest build --draft` | 2.3 s | 11 s |
| `manifest enroll`, one signer in 2,000 groups | 0.4 s | 1.3 s |
| `manifest enroll`, all 2,500 signers, 8 at a time | 12 s | 58 s |
| `manifest build` | 2.9 s | 8.8 s |
| `manifest check` | 0.5 s | 2.8 s |
| `manifest check`, 40,000 groups | 5.3 s | 25 s |

That manifest has 22 MB, and a typical extract 160 kB. The limits are 512 MiB for a manifest and 16 MiB
for `registry.toml`. A node does the curve arithmetic once per group, not at each start or reload.
