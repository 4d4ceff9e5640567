# Class: broken-promise
# Promise: `as-linux`: the program works as it does natively
# Shows: only a mapping holds a `flock`, and the program unmaps half of it. The lock goes, where Linux keeps it for the other half.
# Control: `mappings-lock-lasts-as-long-as-it-does`.
here=$here/../mappings-lock-lasts-as-long-as-it-does part=half
. "$here/case.sh"
