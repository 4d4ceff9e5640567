# `host-with-a-new-address-is-awaited-for-ever`

**Found by** a model that wrote none of the code, testing unattended running and adoption.

**Showed.** A job runs over ssh on three named hosts, with --store. Two restart, and come back with their disks and their names, but with new addresses, as under DHCP or in a cloud. `ssh node1 true` works. The job says "waiting for node[1-2]" for ever, and never logs in there. `tessellate join DIR node1` fails with "No route to host".

**Cause.** A daemon's address is the number in $SSH_CONNECTION. crates/launcher/src/pool/post.rs:165 starts a new daemon only once that old address refuses a call. One that nobody has any more never does. Read, and confirmed by the message of `join`.

**Fix.** A silent host is given a new daemon, by its name, as soon as that leads to another address, at any `join`, and otherwise after ten minutes.

**Cost.** A login to a host that is only paused may delay its return by 90 s.

**Test.** `tests/bugs/cases/host-with-a-new-address-is-awaited-for-ever`.
