# A signer's list of exclusions exceeded a frame (K44)

**Found by** an independent check.

**How it showed.** With over 264,191 exclusions in its groups, a restarted signer never became ready, and no signer followed a new leader.

**Cause.** The leader's announcement listed all ids in one message. The link dropped it, with a debug message.

**Fix.** A longer list travels as `LeaderPart`s of 1 MiB on links of version 5. The signer joins consecutive parts, and treats the result as the announcement. It accepts one frame's worth of ids,
plus 64 for each group of its manifest, so a gateway cannot fill a small signer's memory. Each fetch of a bundle also searched the signer's whole list on the leader's thread, and now uses an index.

**Rejected.** A first `Leader` with further ids after it: a signer of 0.4.0 would take the first part for the whole list, become ready, and sign beside excluded members.

**What remains.** Signers of 0.4.0 still get no such list. The leader logs that it sends parts. The parts are queued at once, and a link's queue holds 128 MiB, or about 4 million ids.
100,000 groups of 43-of-64 have 2.1 million exclusions when each has lost all its spare members. The fix was not run on real processes at this size, which takes 25 minutes.

**Cost.** The leader keeps a hash table entry for each exclusion.

**Tests.** `announcement_with_264200_exclusions_is_complete_and_fits_in_frames`, `list_in_parts_takes_effect_only_when_it_is_complete` and `list_beyond_a_frame_is_fetched_unless_it_exceeds_what_the_manifest_allows`.
