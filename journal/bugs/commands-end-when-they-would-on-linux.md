# `commands-end-when-they-would-on-linux`

**Found by** a model that fixed a bug near it, by reading.

**Showed.** The program joins `gzip -dc | cut` itself, and a checkpoint lets both finish. It hears of gzip's end with megabytes unread.

**Cause.** Only a pipe's own holders were known to be ahead.

**Fix.** By [one rule](../linux/commands-that-run-ahead.md), which the case tries on scripts, pipelines and commands that tidy up.

**Cost.** See that page.

**Test.** `tests/bugs/cases/commands-end-when-they-would-on-linux`.
