# Releases and restarts on separate machines

**Question.** Where do a release of 500, a release of 10,000 and a mass restart spend their time at full size, and what do the changes for them gain?
One machine of 32 cores cannot answer it: the 15 members of one release would need 30 of its cores, beside the 12 that the wave takes, and its CPUs are saturated throughout a restart.
