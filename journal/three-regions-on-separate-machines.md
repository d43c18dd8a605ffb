# Three regions on separate machines

**Question.** Do five gateways and 15 signers that are in every group hold 20,000 backfill signatures a second beside the wave, across a region's loss? What stops them at 40,000?
At about 1.5 ms of CPU for a signature, those rates need 30 and 60 cores for the nodes alone, so one machine of 32 cannot answer it.
