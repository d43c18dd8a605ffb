# A bundle that fitted no frame

Found by an independent model's check of the core. A member and a coordinator's key reported an invalid share for an invented message of nearly 8 MiB + 64 KiB. The case fitted a frame, and the bundle with its accusations did not.
Each member of that group that restarted then waited for the bundle forever, in all its groups.

The leader compared the message alone with the size of a whole frame. A message may now exceed the payload limit by 32 KiB, where a real one adds a few hundred bytes. The rest of a bundle of 64 members takes under 20 KiB.
Returned bundles have the same bound. A bundle of that size that 0.2.0 has already committed is not repaired.

Test: `message_that_leaves_no_room_for_the_accusations_in_a_frame_stores_nothing`.
