# Class: broken-promise
# Promise: `default-standby`: a launcher that is only killed is not replaced.
# Happens: the user kills the launcher that a node has started. No other node may go on. This guards the fix of the case that it runs.
# Limit: 300
HOW=alone
. "$here/../standby-that-dies-with-its-daemon-is-not-replaced/case.sh"
