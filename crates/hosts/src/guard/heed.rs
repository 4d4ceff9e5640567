//! Whether a script may act on a run's status, as by trying again or requeueing its job.
//!
//! A shell's text can show that it does not: it has no word that looks at a status.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use procfs::process::FDPermissions;

use super::family::{Family, executable, files, words};
use super::trap::Trap;

const MOST_SCRIPT_BYTES: u64 = 1 << 20;

#[derive(Debug, PartialEq)]
enum Heed {
    /// It would take its next step.
    None,
    /// It ends, with that status.
    PassesOn,
    MayAct,
}

/// `is_hidden` says that the run is in a pipeline.
pub fn may_be_heeded(family: &Family, is_hidden: bool) -> bool {
    let sees_inside = |pid| Text::of(pid).has_any(&["pipefail", "pipestatus", "pipe_fail"]);
    let first = family.ancestors.iter().map(|&it| heed(it)).find(|it| *it != Heed::PassesOn);
    first != Some(Heed::None) && (!is_hidden || family.maker_of_pipeline().is_some_and(sees_inside))
}

pub fn only_passes_on(pid: i32) -> bool {
    heed(pid) == Heed::PassesOn
}

/// Whether it is a shell that does nothing about a failed run, beyond leaving out what follows `&&`.
pub fn gives_up(pid: i32) -> bool {
    is_shell(pid) && Text::of(pid).gives_up()
}

/// Whether it is a shell that would go on after `SIGTERM` as if nothing had happened.
pub fn shrugs_off_sigterm(pid: i32) -> bool {
    is_shell(pid) && Text::of(pid).has_idle_trap()
}

pub fn traps_for_warnings(pid: i32) -> Vec<Trap> {
    Text::of(pid).script.filter(|_| is_shell(pid)).map_or(Vec::new(), |it| Trap::all_in(&it))
}

/// Whether it is a shell that keeps a run's status in a variable, and tests that or ends with it.
pub fn decides_by_status(pid: i32) -> bool {
    is_shell(pid) && Text::of(pid).decides_by_status()
}

/// Whether it is a shell that does something with its own text after its run, as `cat $0 | qsub` does.
pub fn hands_itself_on(pid: i32) -> bool {
    let names_itself = |it: &&str| {
        ["$0", "${0}"].iter().any(|own| it.contains(own))
            && ["sbatch", "qsub", "bsub", "sed ", "cat "].iter().any(|part| it.contains(part))
            && !["dirname", "basename"].iter().any(|part| it.contains(part))
    };
    is_shell(pid) && Text::of(pid).after_run().iter().any(names_itself)
}

/// Whether it is a shell that may be inside a trap while its run goes on.
pub fn starts_in_background(pid: i32) -> bool {
    let has_operator = |command: &str| {
        let others = ["&&", ">&", "<&", "&>", "|&"];
        others.iter().fold(command.to_owned(), |text, it| text.replace(it, "")).contains('&')
    };
    is_shell(pid) && Text::of(pid).commands().any(has_operator)
}

pub fn markers(pid: i32) -> Vec<String> {
    super::marker::all_in(&Vec::from_iter(Text::of(pid).commands().filter(|_| is_shell(pid))))
}

fn heed(pid: i32) -> Heed {
    let text = Text::of(pid);
    match is_shell(pid) {
        true => text.heed(),
        // Such as `timeout` and `time`.
        false if is_run(&text.options) => Heed::PassesOn,
        false => Heed::MayAct,
    }
}

pub fn is_shell(pid: i32) -> bool {
    executable(pid).is_some_and(|it| tessellate_sys::process::is_shell(&it))
}

pub fn is_run(command: &str) -> bool {
    ["tessellate run ", "tessellate resume"].iter().any(|it| command.contains(it))
}

/// In lower case.
struct Text {
    /// The command line, up to a shell's script.
    options: String,
    /// Without comments. `None` if it cannot be found.
    script: Option<String>,
}

impl Text {
    fn of(pid: i32) -> Text {
        let mut words = words(pid);
        let found = (1..words.len()).find_map(|at| match has_option(&words[at - 1], 'c') {
            true => Some((at, words[at].clone())),
            false => Some((at, read_script(pid, words[at].as_ref())?)),
        });
        let (at, script) = found.unzip();
        // What follows is the script's own.
        words.truncate(at.filter(|_| is_shell(pid)).unwrap_or(words.len()));
        Text::new(&words.join(" "), script.as_deref())
    }

    fn new(options: &str, script: Option<&str>) -> Text {
        let tidy = |script: &str| {
            let lines = script.lines().filter(|it| !it.trim_start().starts_with('#'));
            Vec::from_iter(lines).join("\n").replace("\\\n", " ").to_lowercase()
        };
        Text { options: options.to_lowercase(), script: script.map(tidy) }
    }

    fn has_any(&self, parts: &[&str]) -> bool {
        let mut texts = self.script.iter().chain([&self.options]);
        texts.any(|text| parts.iter().any(|part| text.contains(part)))
    }

    fn commands(&self) -> impl Iterator<Item = &str> {
        let commands = self.script.iter().flat_map(|it| it.split(['\n', ';']));
        commands.map(str::trim).filter(|it| !it.is_empty())
    }

    fn heed(&self) -> Heed {
        let commands = Vec::from_iter(self.commands());
        let run = commands.iter().position(|it| is_run(it));
        // It may look for the result instead, and go on with the job or submit itself again.
        let submits = ["sbatch", "qsub", "bsub", "exec "];
        let may_repeat = self.has_any(&submits)
            || self.has_any(&["while ", "until ", "break"])
            || commands.iter().filter(|it| is_run(it)).count() > 1;
        let follows_up = |it: &&str| {
            it.contains(" resume")
                || may_repeat && it.contains("[ ")
                || it.contains("$0") && submits.iter().any(|part| it.contains(part))
        };
        // Our own name may be in a variable.
        let first = run.or_else(|| commands.iter().position(|it| it.contains(" run ")));
        let resumes = commands.iter().skip(first.map_or(0, |at| at + 1)).any(follows_up);
        let exits_on_error =
            |command: &str| command.split_whitespace().any(|it| has_option(it, 'e'));
        if self.script.is_none()
            || resumes
            || self.has_any(&["$?", "${?", "$status", "pipestatus", "requeue", "kill "])
            || self.traps().any(|(is_idle, signal)| !is_idle && !["exit", "0"].contains(&signal))
            || commands.iter().any(|it| may_test_a_run(it))
        {
            Heed::MayAct
        } else if run.is_some_and(|at| at + 1 == commands.len() && !commands[at].contains(" & "))
            || self.has_any(&["errexit", "err_exit"])
            || exits_on_error(&self.options)
            || commands.iter().any(|it| it.contains("set ") && exits_on_error(it))
        {
            Heed::PassesOn
        } else {
            Heed::None
        }
    }

    /// From the first, if one can be found.
    fn after_run(&self) -> Vec<&str> {
        let commands = Vec::from_iter(self.commands());
        commands[commands.iter().position(|it| it.contains(" run ")).unwrap_or(0)..].into()
    }

    fn decides_by_status(&self) -> bool {
        let commands = self.after_run();
        let decides = |name: &str, command: &&str| {
            let deciders = ["[", "[[", "((", "case", "test", "exit", "return"];
            let mut rest = command.split_whitespace().skip_while(|it| !deciders.contains(it));
            rest.any(|word| {
                word.split(|it: char| !it.is_alphanumeric() && it != '_').any(|it| it == name)
            })
        };
        commands.iter().enumerate().any(|(at, command)| {
            let is_of_run =
                commands[at.saturating_sub(1)..=at].iter().any(|it| it.contains(" run "));
            let before = ["=$?", "=${pipestatus"].iter().find_map(|it| command.split_once(it));
            let name =
                before.and_then(|it| it.0.split_whitespace().next_back()).filter(|_| is_of_run);
            name.is_some_and(|name| commands[at + 1..].iter().any(|it| decides(name, it)))
        })
    }

    fn gives_up(&self) -> bool {
        let last = self.commands().last().and_then(|it| it.rsplit("||").next());
        let ends_with_run = last.is_some_and(is_run)
            && self.commands().collect::<String>().matches("tessellate r").count() == 1;
        let script =
            self.script.as_ref().map(|it| it.replace("&& exit", "|| exit").replace("&&", ";"));
        ends_with_run && self.traps().all(|it| ["exit", "0"].contains(&it.1))
            || Text { options: self.options.clone(), script }.heed() != Heed::MayAct
    }

    fn has_idle_trap(&self) -> bool {
        self.traps().any(|(is_idle, signal)| is_idle && ["term", "15"].contains(&signal))
    }

    /// Each signal that has one, after whether that does nothing.
    fn traps(&self) -> impl Iterator<Item = (bool, &str)> {
        const SIGNALS: [&str; 9] = ["exit", "0", "term", "15", "usr1", "10", "usr2", "12", "xcpu"];
        self.commands().filter_map(|it| it.strip_prefix("trap ")).flat_map(|rest| {
            let mut words = rest.split_whitespace();
            let action = words.next().unwrap_or_default().trim_matches(['\'', '"']);
            let signals = words.map(|it| it.trim_start_matches("sig"));
            signals
                .filter(|it| SIGNALS.contains(it))
                .map(move |it| (["", ":", "true"].contains(&action), it))
        })
    }
}

/// A condition that is only `[ ... ]` or `read` does not. A file that is read in may do anything.
fn may_test_a_run(command: &str) -> bool {
    let spaced = command.replace("||", " || ").replace("&&", " && ").replace(['(', '{'], " ");
    let words = Vec::from_iter([""].into_iter().chain(spaced.split_whitespace()).chain([""]));
    words.windows(2).any(|pair| match (pair[0], pair[1]) {
        ("if" | "elif" | "while" | "until", next) => !["[", "[[", "read"].contains(&next),
        (before, "||" | "&&") => !["]", "]]"].contains(&before),
        ("" | "then" | "&&", "source" | ".") => true,
        (_, "err") => words[1] == "trap",
        (_, "break") => true,
        _ => false,
    }) || ["until", "while"].contains(&words[1]) && !words.contains(&"read")
}

fn has_option(word: &str, letter: char) -> bool {
    let letters = word.strip_prefix('-').filter(|it| it.chars().all(|it| it.is_ascii_alphabetic()));
    letters.is_some_and(|it| it.contains(letter))
}

/// A shell keeps its script open, and may have changed its directory.
fn read_script(pid: i32, name: &Path) -> Option<String> {
    let open =
        files(pid, FDPermissions::READ).into_iter().find(|it| it.file_name() == name.file_name());
    let path = open.unwrap_or_else(|| Path::new(&format!("/proc/{pid}/cwd")).join(name));
    let mut text = Vec::new();
    path.is_file().then_some(())?;
    File::open(path).and_then(|it| it.take(MOST_SCRIPT_BYTES).read_to_end(&mut text)).ok()?;
    Some(String::from_utf8_lossy(&text).into())
}

#[test]
fn a_script_is_heedless_only_if_it_cannot_act_on_a_status() {
    let heed =
        |script: &str| Text::new("sh", Some(&script.replace("RUN", "tessellate run -- a"))).heed();
    for script in [
        "trap : TERM; RUN >out; wc out",
        "# if it fails, $? is lost\nRUN\nrm in",
        "[ -e out ] || RUN >out; next",
        "if [ ! -e out ]; then RUN; fi; next",
        "for s in a b; do RUN <$s; done",
        "RUN & RUN & wait",
        "trap 'rm -r tmp' EXIT; RUN; sbatch next",
        "while read s; do RUN $s; done <list",
    ] {
        assert_eq!(heed(script), Heed::None, "{script}");
    }
    for script in ["module load x\nRUN \\\n >out\n", "set -ue; RUN; next", "set -o errexit; RUN; a"]
    {
        assert_eq!(heed(script), Heed::PassesOn, "{script}");
    }
    for script in [
        "RUN; s=$?; exit $s",
        "RUN||RUN; next",
        "until RUN; do :; done",
        "if ! RUN; then a; fi",
        "while [ ! -e done ]; do RUN; done",
        "for _ in 1 2; do RUN; [ -e done ] && break; done",
        "trap again ERR; RUN; next",
        "trap again USR1; RUN & wait",
        "RUN; [ -e done ] || sbatch job",
        ". lib.sh; retry RUN; next",
        "RUN; tessellate resume job; next",
    ] {
        assert_eq!(heed(script), Heed::MayAct, "{script}");
    }
    assert_eq!(Text::new("sh", None).heed(), Heed::MayAct);
}

#[test]
fn a_recipe_gives_up_unless_it_may_try_again() {
    let gives_up =
        |line: &str| Text::new("sh", Some(&line.replace("RUN", "tessellate run -- a"))).gives_up();
    for line in ["cd x && RUN >a && mv a b", "cd x || exit; RUN", "RUN | gzip >a", "RUN; date"] {
        assert!(gives_up(line), "{line}");
    }
    for line in
        ["RUN || RUN", "RUN && exit; RUN", "until RUN; do :; done", "RUN || true", "RUN; echo $?"]
    {
        assert!(!gives_up(line), "{line}");
    }
}

#[test]
fn a_kept_status_counts_only_if_it_is_the_runs_and_decides_something() {
    let decides = |script: &str| {
        Text::new("sh", Some(&script.replace("RUN", "tessellate run -- a"))).decides_by_status()
    };
    assert!(
        decides("RUN; s=$?; a; exit $s") && decides("RUN || s=$?; if [ \"$s\" = 143 ]; then a; fi")
    );
    assert!(!decides("RUN; s=$?; echo $s; exit 0") && !decides("RUN; a; s=$?; exit $s"));
}
