//! `docs/compatibility.md`, made from the table.

use super::harmless::{FOR_ALL, Group, UNLESS_ROOT};
use super::{FAMILIES, Support, Syscall, Sysno, find};

const INTRODUCTION: &str = "\
# Compatibility

<!-- Made from the syscall table by `UPDATE_DOCS=1 cargo test -p tessellate-linux`. Do not edit. -->

Every system call of the program is answered by Tessellate; none is passed through to a node's kernel.

- **full**: behaves as on Linux.
- **partial**: the note says what differs. A use that cannot be honoured is refused.
- **refused**: it is named on standard error. It fails if [that changes no result](#refusals-that-let-the-program-go-on), and otherwise halts the job.
- **declined**: always fails, in silence, because programs only try it and have a fallback.
";

const HARMLESS: &str = "
## Refusals that let the program go on

Any other refusal halts the job with status 125, before the call returns. If the program can do without, set
`TESSELLATE_ALLOW_REFUSALS=1` for `run` or `resume`. Every refused call then fails, for the rest of that job.

| Why its failure changes no result | Calls | Uses |
|---|---|---|
";

const IGNORED: &str = "
These are accepted, and named on standard error:

| What is not done | Why that changes no result |
|---|---|
| Holding the program to the limits that `prlimit64` names | They are safeguards too. A program that allocates until it is refused halts the job when memory runs out |
| Growing a `MAP_GROWSDOWN` mapping | An access below it raises `SIGSEGV` |
| Taking the program out of the launcher's process group, as other programs see it | The job itself sees the new group, and its signals reach that |
| Receiving a descriptor | `MSG_CTRUNC` says so, as on Linux when there is no room for it |
| Sharing a System V key with other programs | The key is reserved, and the job halts if another program has it or uses it |
";

pub fn compatibility_page() -> String {
    let mut page = INTRODUCTION.to_owned();
    for (family, calls) in FAMILIES {
        let mut rows: Vec<String> = calls.iter().map(row).collect();
        rows.sort();
        page +=
            &format!("\n## {family}\n\n| Call | Number | Support | Note |\n|---|--:|---|---|\n");
        page.extend(rows);
    }
    let unlisted = Sysno::iter().filter(|call| find(call.id() as u64).is_none());
    let mut names: Vec<String> = unlisted.map(|call| format!("`{call}`")).collect();
    names.sort();
    page += &format!("\n## Refused with `ENOSYS`\n\n{}, and anything newer.\n", names.join(", "));
    page += HARMLESS;
    for Group { reason, calls, uses } in FOR_ALL.iter().chain([&UNLESS_ROOT]) {
        let calls = Vec::from_iter(calls.split_whitespace().map(|it| format!("`{it}`")));
        page += &format!(
            "| {reason} | {} | {} |\n",
            calls.join(", "),
            uses.join("; ").replace('*', "...")
        );
    }
    page + IGNORED
}

fn row(call: &Syscall) -> String {
    let support = match call.support {
        Support::Full(_) => "full",
        Support::Partial(_) => "partial",
        Support::Refused(_) => "refused",
        Support::Declined(_) => "declined",
    };
    format!("| `{}` | {} | {support} | {} |\n", call.number, call.number.id(), call.note)
}
