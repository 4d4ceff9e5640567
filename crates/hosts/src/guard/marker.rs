//! The files by which a shell's text skips a run, as in `if [ ! -e done ]; then RUN`.
//!
//! Whatever else a script does about the status, the next submission would take such a file for a success.

use super::heed::is_run;

/// Their last parts, in lower case.
pub fn all_in(commands: &[&str]) -> Vec<String> {
    let marker = |(at, command): (usize, &&str)| {
        let (name, is_negated, rest) = test_in(command)?;
        let later = &commands[at + 1..];
        let leaves =
            |it: &str| it.split_whitespace().any(|it| ["exit", "continue", "return"].contains(&it));
        let skipped = match (command.starts_with("if "), rest.split_at_checked(2)) {
            (true, None) if is_negated => branch(later),
            (true, None) if branch(later).last().is_some_and(|it| leaves(it)) => later,
            // One whose first branch goes on with the job skips nothing.
            (true, None) if !branch(later).iter().any(|it| may_start_a_run(it)) => otherwise(later),
            (false, Some((join, next))) if (join == "||") != is_negated => &[next][..],
            (false, Some((_, next))) if leaves(next) => later,
            _ => return None,
        };
        // A run's own output is made before it starts.
        let mut runs = skipped.iter().filter(|it| is_run(it)).peekable();
        (runs.peek().is_some() && runs.all(|it| !it.contains(name))).then(|| name.into())
    };
    commands.iter().enumerate().filter_map(marker).collect()
}

/// One with a variable stands for each name that ends as it does, if that end is spelt out.
pub fn may_be(marker: &str, name: &str) -> bool {
    let Some((_, rest)) = marker.rsplit_once('$') else { return marker == name };
    let end = match rest.rsplit_once(['}', ')']) {
        Some((_, end)) => end,
        None => rest.trim_start_matches(|it: char| it.is_alphanumeric() || it == '_'),
    };
    let end = end.trim_start_matches('"');
    !end.is_empty() && name.ends_with(end)
}

/// The name, whether it is asked to be absent, and what follows the test.
fn test_in(command: &str) -> Option<(&str, bool, &str)> {
    let end = [" ]", "||", "&&"].iter().find_map(|it| command.find(it));
    let (test, rest) = command.split_at(end.unwrap_or(command.len()));
    let mut words = Vec::from_iter(test.split_whitespace());
    let is_negated = words.contains(&"!");
    words.retain(|it| !["if", "do", "then", "!"].contains(it));
    let ["[" | "[[" | "test", "-e" | "-f" | "-s" | "-d", path] = words[..] else { return None };
    let name = path.rsplit('/').next()?.trim_matches(['"', '\'']);
    Some((name, is_negated, rest.trim_start_matches([' ', ']']).trim()))
}

/// Up to the `else` or `fi` of an `if` that has just begun.
fn branch<'a>(commands: &'a [&'a str]) -> &'a [&'a str] {
    let mut depth = 1;
    let end = commands.iter().position(|command| {
        let mut words = command.split_whitespace();
        let first = words.clone().next().unwrap_or_default();
        depth += i32::from(words.any(|it| it == "if")) - i32::from(first == "fi");
        depth == 0 || depth == 1 && ["else", "elif"].contains(&first)
    });
    &commands[..end.unwrap_or(commands.len())]
}

/// The `else` of an `if` that has just begun.
fn otherwise<'a>(commands: &'a [&'a str]) -> &'a [&'a str] {
    let rest = &commands[branch(commands).len()..];
    match rest.first().and_then(|it| it.split_whitespace().next()) {
        Some("else") => &rest[..=branch(&rest[1..]).len()],
        _ => &[],
    }
}

fn may_start_a_run(command: &str) -> bool {
    command.split_whitespace().any(|it| ["run", "resume"].contains(&it))
}

#[test]
fn a_marker_is_a_file_by_which_a_run_is_skipped() {
    let markers = |script: &str| {
        let script = script.replace("RUN", "tessellate run -- a");
        all_in(&Vec::from_iter(script.split(';').map(str::trim)))
    };
    for script in [
        "if [ ! -e done ]; then if a; then b; fi; RUN; fi",
        "[[ -f \"$dir/done\" ]] && exit 0; RUN",
        "if [ -s done ]; then echo skipped; exit; fi; RUN",
        "[ -e done ] || RUN",
        "test -f done || RUN",
        "if ! test -f done; then RUN; fi",
        "if [ -f done ]; then echo skipped; else RUN; a; fi",
        "if test -f done; then a; else; b; RUN; fi",
    ] {
        assert_eq!(markers(script), ["done"], "{script}");
    }
    for script in [
        "[ -f tries ] && n=$(cat tries); RUN",
        "if [ ! -d logs ]; then mkdir logs; fi; RUN",
        "[ -e in ] || exit; RUN",
        "[ -e $s/out ] || RUN >$s/out",
        "if [ ! -e job ]; then a; else RUN; fi",
        "if [ -e begun ]; then $t resume job; else RUN; fi",
        "if [ -e tries ]; then a; else b; fi; RUN",
    ] {
        assert!(markers(script).is_empty(), "{script}");
    }
}

#[test]
fn a_marker_with_a_variable_is_known_by_its_end() {
    for marker in ["a.done", "$s.done", "${s%.fq}.done", "$s\".done", "$a-$1.done"] {
        assert!(may_be(marker, "a.done") && !may_be(marker, "a.log"), "{marker}");
    }
    assert!(
        !may_be("$marker", "a.done") && !may_be("done.$s", "log.a") && !may_be("done", "a.done")
    );
}
