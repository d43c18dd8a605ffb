# End-to-end tests that failed now and then

An independent model's reading of this journal named three candidates.

**The Chromium console test.** During an election the console rightly replaces its lists with the cause, and a download gets 503. The tests read the page right after a click, so any
election could fail them. With two random gateways paused for 2 s every 3 to 5 s, `stock_tool_chromium_uses_the_console_on_a_follower` failed in 3 of 3 runs, with its timeout for a step lowered to 40 s.
The driver now holds each of the page's API calls until the gateway is ready, and repeats the last good status meanwhile. The test then passed in 4 of 4 runs, with 28 pauses.
No assertion changed. The cost: these tests see only the outages that they inject, so they no longer reveal a needless election.

**The two tests that reached 180 s, and "Address already in use".** Not reproduced, and nothing was changed. The whole suite passed 9 of 9 runs with four threads on
32 cores at a load average of about 55. Both tests, and those of the console and the proxy, also passed 3 of 3 runs on two of those cores. Each run had a private network namespace, so a collision with
another program's port could not show.
