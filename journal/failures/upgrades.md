# A stored job outlives an upgrade

## The problem

A job that 13fc655 (format 1) had stopped did not resume under 659e4096 (format 2): it was refused by name. The main job runs for days, so a user
who needed a fix had to choose between it and the job. Format 3 was about to change many saved types, for weeks.

postcard is positional: old bytes mean nothing without the types that wrote them. A checkpoint has about 160 types, in several crates, most with private fields.

## Options

Only the last was built. The others' costs are counted from `formats/1` and `formats/2`.

| Option | A change costs | Trouble |
|---|---|---|
| A frozen Rust copy of each type that changed, with `From` | The type, and a copy of every type that contains it, up to the root | 24 structs and enums changed from 1 to 2. A frozen type that uses a live one changes with it, unnoticed |
| A self-describing encoding, with serde's defaults | An attribute | Reads neither released format, so another option is needed too. A forgotten conversion is a silent default |
| Rewrite the whole job at the upgrade | As the first | Needs every store at once, and a commit protocol of its own |
| **Read by the recorded schema into a tree, apply steps, write by the next schema** | One line, mostly | A step is not type-checked by the compiler |

`formats/N/*.txt` already described every type, for the test that notices a change. So those files are the frozen types. Each hop is
written out as postcard by the next schema, which refuses a missing or surplus field; the live type never sees a tree. What the compiler would check, a test does in
under a second: it makes values of every variant of every old type, with the widest numbers, and carries them to the present format.

Conversion is on reading. The record becomes format 3 in the swap that claims it, and each store's ledger at its next write. Manifests, indexes and pages are never rewritten.
So there is no migration to cut short, and a refusal before the claim changes nothing. From format 3, whatever had no number begins with one,
after two bytes that postcard never writes. Without that label, format 2 is tried and then format 1, and the value must take all of the bytes.

## What the schemas did not show

- **Types with one name.** Eight names in format 2 mean two types each. The tracer now adds a prime. The released files could not be edited, so a second file beside each says which is which.
- **Format 1's undo directory** is the one thing that is converted on disk. A kept copy had no checksum, and was known only by being there. The fence was a link, and is a directory.
  New copies are made beside the old, the floor is replaced, and then they are renamed. Telling a converted copy by its valid checksum was dropped: a read error would then add a second one.
- **An empty list can be a claim.** No ACLs means "remove any that the file has", and no original descriptors means "start with none". And no submission refused a requeue, after the files had gone back.
  Each needed a value for "unknown".
- **Whether a file is mapped for writing** decides how format 2 ends a job. With `false`, it would not save its mappings then. The step finds it in the list of mapped files.
- **The guest's memory.** The window, the extent size, the vDSO and the allocator's `prctl` are the same in all three formats, and a test demands a step for any that changes.
  The runtime reads the allocator's tables only to guard its heaps, which it looks for at format 2's fixed address. Format 1's are elsewhere, so they are as unguarded as they were.

## Wrong guesses

- The first end-to-end tests passed while no old ledger could be converted: a step was missing, and a store that cannot read its ledger begins it again with a warning. They now allow no such warning.
- A frame with a sound checksum that would not decode counted as a torn end of the undo log, and was dropped. It is now an error.
- The generated schema was taken for a mere record. The binary now depends on it, and one bad merge of it broke every conversion of a manifest. The tests named `format` catch that.
