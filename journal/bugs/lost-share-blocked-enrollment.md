# One lost share kept a member out of every later group

**Found by** an independent check.

**How it showed.** A member restored a `shares.json` without its last import. `manifest enroll` failed for the missing share, and `--skip-group` because the group was accepted, so the group's successor could not start.

**Cause.** The command needed a share of each active group, and the gateways an enrollment with each accepted group. After the loss of its files, the member did not know which those were.

**Fix.** A group needs no share if this key has signed an enrollment in it. If the local files show none, the command fetches the gateways' from `GET /v1/signer/enrollments`, and verifies them. An approval is not enough, since `manifest approve` checks no share.

**Cost.** One more call, only while a share is missing.

**Test.** `member_that_has_lost_a_share_enrolls_in_the_next_group`.
