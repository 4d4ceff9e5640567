# `lost-hosts-name-stops-the-takeover`

**Found by** a model that wrote none of the code, testing unattended running and adoption.

**Showed.** A job runs over ssh on three named hosts, with its launcher on the first. That machine is destroyed, and its name goes with it, as a cloud's or a DHCP server's does. Both other nodes try to take over. Each says "cannot use node0: check its name in the host file", and gives up. The job lies dead, with two sound nodes and a whole checkpoint.

**Cause.** crates/hosts/src/crew.rs:180 calls "Could not resolve" a fault of the set-up, and crates/launcher/src/pool/hired.rs:100 fails for any such host, even under `may_lack_hosts`. Read, and confirmed by standby.log.

**Fix.** A launcher that takes its hosts from the record goes without one that is unfit, with a warning.

**Cost.** None.

**Test.** `tests/bugs/cases/lost-hosts-name-stops-the-takeover`.
