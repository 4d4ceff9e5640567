//! What a command would do on Linux if its pipe were closed, in the few shapes of which that is certain.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;

use tessellate_linux::calls::{Ending, SigSet};
use tessellate_sys::child::{Observer, only_tidies_up};
use tessellate_sys::process::{is_shell, status};

/// By SIGPIPE, and as a shell reports that.
pub const CUT_SHORT: [Ending; 2] =
    [Ending::Killed(libc::SIGPIPE), Ending::Exited(128 + libc::SIGPIPE as u8)];

/// How each process would end that has the pipe, or has a descendant among its `holders`.
pub fn endings(holders: &[i32]) -> Vec<(i32, Option<Ending>)> {
    let mut below = BTreeMap::<i32, Vec<i32>>::new();
    for holder in holders.iter().flat_map(status) {
        let pid = holder.tgid;
        let line = std::iter::successors(Some(holder), |it| status(it.ppid).ok());
        line.for_each(|it| {
            below.entry(it.tgid).or_default().extend((it.tgid != pid).then_some(pid))
        });
    }
    let ending = |(first, others): (i32, Vec<i32>)| {
        let is_alone = holders.iter().all(|it| *it == first || others.contains(it));
        (first, ending_of(first, &others).filter(|_| is_alone))
    };
    below.into_iter().map(ending).collect()
}

fn ending_of(first: i32, others: &[i32]) -> Option<Ending> {
    match others[..] {
        [] => dies_of_it(first).then_some(CUT_SHORT[0]),
        [writer] => {
            let is_last = status(writer).ok()?.ppid == first && only_joins_programs(first, '|');
            (is_last && dies_of_it(writer)).then_some(CUT_SHORT[1])
        }
        _ => None,
    }
}

/// Whether this process of the command `first` would have got here all the same, as after a `;`.
pub fn is_spared(first: i32, process: i32) -> bool {
    let has_written_nothing = |counts: String| {
        fs::read_to_string(counts).is_ok_and(|it| it.lines().any(|line| line == "wchar: 0"))
    };
    // Only the counts of a whole process include those of its children.
    let is_next = status(process).is_ok_and(|it| it.ppid == first)
        && has_written_nothing(format!("/proc/{process}/io"));
    (is_next || process == first)
        && has_written_nothing(format!("/proc/{first}/task/{first}/io"))
        && only_joins_programs(first, ';')
}

/// The signals that it would die of with no core or stop at, and those that it would outlive.
pub fn fatal_and_harmless(pid: i32) -> [SigSet; 2] {
    use libc::*;
    let bits = |all: &[i32]| all.iter().fold(0u64, |bits, it| bits | 1 << (it - 1));
    let (caught, ignored) = status(pid).map_or((!0, 0), |it| (it.sigcgt, it.sigign));
    let fatal = bits(&[SIGHUP, SIGINT, SIGTERM, SIGPIPE, SIGALRM, SIGUSR1, SIGUSR2, SIGTSTP]);
    let harmless = bits(&[SIGCHLD, SIGCONT, SIGURG, SIGWINCH]);
    [fatal & !caught & !ignored | bits(&[SIGKILL, SIGSTOP]), harmless | ignored].map(SigSet)
}

/// For one that only seems to tidy up, its tracer has the last word.
fn dies_of_it(pid: i32) -> bool {
    let Ok(status) = status(pid) else { return false };
    (!SigSet(status.sigcgt | status.sigblk).contains(libc::SIGPIPE)
        || only_tidies_up(status.sigcgt, status.sigign) && Observer::is_on(pid))
        && !SigSet(status.sigign).contains(libc::SIGPIPE)
        // A shell may have others write for it later.
        && fs::read_link(format!("/proc/{pid}/exe")).is_ok_and(|it| !is_shell(&it))
}

/// Whether it is `sh -c`, with nothing between its programs but that operator.
fn only_joins_programs(pid: i32, operator: char) -> bool {
    let read = |name| fs::read(format!("/proc/{pid}/{name}")).unwrap_or_default();
    let (line, environment) = (read("cmdline"), read("environ"));
    let variable =
        |name: &[u8]| environment.split(|&it| it == 0).find_map(|it| it.strip_prefix(name));
    let line = String::from_utf8_lossy(&line);
    let ([_, "-c", "--", text] | [_, "-c", text]) = Vec::from_iter(line.split_terminator('\0'))[..]
    else {
        return false;
    };
    let path = OsStr::from_bytes(variable(b"PATH=").unwrap_or(b"/usr/bin:/bin"));
    let is_program = |name: &str| {
        name.contains('/') || std::env::split_paths(path).any(|it| it.join(name).is_file())
    };
    fs::read_link(format!("/proc/{pid}/exe")).ok() == fs::canonicalize("/bin/sh").ok()
        && variable(b"SHELLOPTS=").is_none()
        && first_words(text, operator).is_some_and(|all| all.iter().all(|it| is_program(it)))
}

/// Of each simple command. `None` if there is another operator, or a status may be looked at.
fn first_words(text: &str, operator: char) -> Option<Vec<String>> {
    if ["$?", "${", "$(", "$'", "`", "<<"].iter().any(|it| text.contains(it)) {
        return None;
    }
    let (mut bare, mut quote, mut letters) = (String::new(), None, text.chars());
    while let Some(letter) = letters.next() {
        match (quote, letter) {
            (None | Some('"'), '\\') => bare.extend(letters.next().map(|_| '\\')),
            (Some(_), _) if quote == Some(letter) => quote = None,
            (Some(_), ' ' | '\t' | '\n' | '|' | ';' | '>' | '<') => bare.push('\\'),
            (None, '"' | '\'') => quote = Some(letter),
            (None, '&') if bare.ends_with(['>', '<']) => {}
            (None, '|' | ';' | '&' | '(' | ')' | '#' | '\n') if letter != operator => return None,
            _ => bare.push(letter),
        }
    }
    let first = |command: &str| {
        let word = command.split_whitespace().find(|it| !it.contains('='));
        word.filter(|it| !it.contains(['<', '>'])).map(String::from)
    };
    bare.split(operator).map(first).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_plain_texts_have_first_words() {
        let words = |text, operator| super::first_words(text, operator).map(|it| it.join(" "));
        assert_eq!(words("zcat 'a|b' 2>&1 | LC_ALL=C cut -f1", '|').unwrap(), "zcat cut");
        assert_eq!(words("set -e; zcat \"a;b\"; rm a", ';').unwrap(), "set zcat rm");
        for text in ["a || b", "a && b", "a; b", "a &", "(a)", "a | b $?", "a $(b)"] {
            assert_eq!(words(text, '|'), None, "{text}");
        }
    }
}
