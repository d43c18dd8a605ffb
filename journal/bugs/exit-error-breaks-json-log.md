# The last line of a JSON log was plain text

An independent model's check of upgrades saw that a node with `log.format = "json"` printed the error with which it exited as text, so a collector could drop the most important line.
`main` wrote it without the logger. `frostproof` and `frostproof-signer` now log it as `exiting`, with the field `error`. An error in the configuration
file itself is still text, because the format is not yet known.

`node_with_json_logs_reports_its_exit_error_as_json` fails without the fix.
