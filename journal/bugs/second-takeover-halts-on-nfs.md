# A second takeover halted on NFS

**Showed.** A standby that held the output file which an earlier takeover had replaced refused to go on.

**Cause.** Such a file was known only by having no link, and NFS gives it a hidden one.

**Fix.** A file with NFS's hidden name, in the output's directory, counts too. It is not touched: the output goes to another new file.

**Test.** `tests/bugs/cases/second-takeover-halts-on-nfs`.
