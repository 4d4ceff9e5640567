# `save-undoes-anothers-store-on-other-file-systems`

**Found by** a model that read the code. It was among the known issues, with no case.

**Showed.** On ramfs, a job keeps saving both ends of a page of a copied mapping. Another process stores between them. In one job of four that store was undone, with status 0.

**Cause.** Only five local file systems were saved [by exchange](own-write-hides-anothers-store-to-a-copied-mapping.md). On the others a save compared the page and then wrote it.

**Fix.** Every save goes through a real mapping. That covers only the pages being saved, so a limit on addresses cannot refuse it. Only a file that cannot be mapped at all is written, and no other process can store to that.
So is one that a job of format 1 had mapped, whose descriptor cannot read. At first that halted such a job after an upgrade, which the `upgrade` tests showed.

**Cost.** A server now gets whole pages, as it does from the native program. So two machines that store to one page of a file on NFS undo each other, as on Linux.

**Test.** `tests/bugs/cases/save-undoes-anothers-store-on-other-file-systems`.
