# `killed-deputy-is-not-started-again`

**Found by** a model that read the standby against its rules, and wrote none of it.

**Showed.** A deputy that was killed while it watched the record, or that met a passing error, was its node's last.

**Cause.** The daemon did not look at how it had ended.

**Fix.** It starts up to three in a row, if they die or give 125.

**Cost.** A node that cannot take over may say so three times.

**Test.** `tests/bugs/cases/killed-deputy-is-not-started-again`.
