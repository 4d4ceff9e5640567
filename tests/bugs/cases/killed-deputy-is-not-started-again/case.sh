# Class: lost-job
# Promise: `default-standby`: if the launcher's machine falls silent, a node takes over.
# Happens: the deputies are killed while they watch the record. Their daemons live, and should start others. No node takes over.
# Cause: a daemon starts one deputy, and does not look at how it ends.
# Limit: 300
HOW=early
. "$here/../standby-that-dies-with-its-daemon-is-not-replaced/case.sh"
