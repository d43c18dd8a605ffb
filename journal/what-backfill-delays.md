# What backfill delays

**Question.** On [27 machines in three regions](three-regions-on-separate-machines.md), a backfill at a quarter of the capacity raised the live median by an eighth. In which queue does a live request wait?
One machine cannot tell: the lab's delay acts above TCP, so it has no congestion control, and all nodes share its cores.

**Second question.** With separate coordinators for the classes, what limits the backfill beside the wave, and during a region's loss?

**Third question.** Does `sign --from` hold 20,000 a second beside paused members and across a region's loss, once those stall it less?
