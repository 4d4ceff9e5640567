//! A shell's traps for a scheduler's warnings, as its text has them.
//!
//! Both copies of a rehearsal could be inside one, and nothing else tells its steps from the later ones.

use std::path::Path;

use libc::{SIGHUP, SIGINT, SIGTERM, SIGUSR1, SIGUSR2, SIGXCPU};

const WARNINGS: [(&str, i32); 6] = [
    ("term", SIGTERM),
    ("usr1", SIGUSR1),
    ("usr2", SIGUSR2),
    ("xcpu", SIGXCPU),
    ("int", SIGINT),
    ("hup", SIGHUP),
];

/// A word with one of these may reach its program as another.
const EXPANDS: [char; 5] = ['$', '*', '`', '~', '{'];

const LOOPS: [&str; 5] = ["for", "foreach", "while", "until", "repeat"];

pub struct Trap {
    pub signal: i32,
    /// Its action, and the functions that that calls.
    text: String,
    /// The script reads in a file, which may have the function.
    is_elsewhere: bool,
    /// It has a loop, or calls a function twice. So one place in its text may give many steps.
    repeats: bool,
}

impl Trap {
    /// `script` is in lower case. Those that do nothing are left out.
    pub fn all_in(script: &str) -> Vec<Trap> {
        let reads_in = script.lines().any(|it| it.trim_start().starts_with(". "))
            || words(script).any(|it| it == "source");
        let mut traps = Vec::new();
        for (at, word) in script.match_indices("trap ") {
            let rest = script[at + word.len()..].trim_start().trim_start_matches("-- ");
            let Some((action, rest)) = first_word(rest) else { continue };
            let text = with_functions(action, script);
            let is_elsewhere = reads_in && text == action && !action.contains(['=', '>', ' ']);
            let is_called_twice = |name| {
                function(name, script).is_some()
                    && words(&text).filter(|it| *it == name).count() > 1
            };
            let repeats = words(&text).any(|it| LOOPS.contains(&it) || is_called_twice(it));
            let names = Vec::from_iter(words(rest.split(['\n', ';']).next().unwrap_or_default()));
            let is_named = |(name, number): &(&str, i32)| {
                let is_it = |it: &str| it == *name || it.parse() == Ok(*number);
                names.iter().any(|it| is_it(it.trim_start_matches("sig")))
            };
            let signals = WARNINGS.into_iter().filter(is_named);
            let signals = signals.filter(|_| !["", ":", "true", "-"].contains(&action));
            traps.extend(signals.map(|(_, signal)| Trap {
                signal,
                text: text.clone(),
                is_elsewhere,
                repeats,
            }));
        }
        traps
    }

    pub fn may_exit(&self) -> bool {
        self.is_elsewhere
            || self.commands().any(|it| it == "exit")
            || self.has_word("exec")
            || self.has_word("kill") && self.text.contains(" $$")
    }

    /// `earlier` is how many other commands with that program it has been taken to run.
    pub fn may_run(&self, program: &str, arguments: &[String], earlier: usize) -> bool {
        let is_spelt = |word: &String| self.text.contains(&word.to_lowercase());
        let may_be_expanded = |word: &String| {
            let parts = self.text.split(|it: char| it.is_whitespace() || it == ';');
            parts.filter(|it| it.contains(EXPANDS) && *it != "{").any(|part| {
                // Whatever is expanded in a path's directories, its last name stays.
                let name = part.rsplit('/').next().unwrap_or(part).trim_matches(['\'', '"']);
                let is_fixed = name.chars().all(|it| it.is_alphanumeric() || "._-".contains(it));
                !is_fixed || word.to_lowercase().ends_with(name)
            })
        };
        let places = words(&self.text).filter(|it| it.eq_ignore_ascii_case(program)).count();
        self.has_place_left(places, earlier)
            && arguments.iter().all(|it| is_spelt(it) || may_be_expanded(it))
    }

    /// A variable may be any word, but gives only one step.
    fn has_place_left(&self, places: usize, earlier: usize) -> bool {
        places > if self.repeats { 0 } else { earlier }
    }

    /// The first word of each.
    fn commands(&self) -> impl Iterator<Item = &str> {
        let leads_in = ["then", "else", "do", "builtin", "command", "eval"];
        // What follows `cd DIR ||` is not expected to run.
        let lines = self.text.split([';', '\n']).map(|line| match line.split_once("||") {
            Some((before, _)) if words(before).next() == Some("cd") && !line.contains("&&") => {
                before
            }
            _ => line,
        });
        let all = lines.flat_map(|it| it.split(['&', '|', '{', '(', ')']));
        all.filter_map(move |it| words(it).find(|word| !leads_in.contains(word)))
    }

    fn has_word(&self, word: &str) -> bool {
        words(&self.text).any(|it| it.eq_ignore_ascii_case(word))
    }

    /// `earlier` is how many other files it has been taken to write.
    pub fn may_write(&self, file: &Path, earlier: usize) -> bool {
        let name = file.file_name().unwrap_or_default().to_string_lossy().to_lowercase();
        let targets = self.text.split('>').skip(1).filter_map(|it| it.split_whitespace().next());
        let files = targets.clone().filter(|it| !it.starts_with('&') || it.contains('$'));
        self.has_place_left(files.count(), earlier)
            && targets.into_iter().any(|it| it.contains('$') || it.contains(&name))
    }
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_alphanumeric() && !"_-".contains(it)).filter(|it| !it.is_empty())
}

/// Without its quotes, and with what follows it.
fn first_word(text: &str) -> Option<(&str, &str)> {
    let mut quote = None;
    let mut is_escaped = false;
    let end = text.find(|it: char| {
        let was_escaped = is_escaped;
        is_escaped = !was_escaped && it == '\\' && quote != Some('\'');
        match quote {
            _ if was_escaped => {}
            None if it.is_whitespace() => return true,
            None => quote = Some(it).filter(|it| ['\'', '"'].contains(it)),
            Some(open) => quote = quote.filter(|_| it != open),
        }
        false
    })?;
    Some((text[..end].trim_matches(['\'', '"']), &text[end..]))
}

fn with_functions(action: &str, script: &str) -> String {
    let (mut found, mut next) = (vec![action], 0);
    while let Some(text) = found.get(next) {
        for body in Vec::from_iter(words(text).filter_map(|it| function(it, script))) {
            if !found.contains(&body) {
                found.push(body);
            }
        }
        next += 1;
    }
    found.join("\n")
}

fn function<'a>(name: &str, script: &'a str) -> Option<&'a str> {
    let is_head = |&(at, _): &(usize, &str)| {
        let (before, after) = (&script[..at], &script[at + name.len()..]);
        !before.ends_with(|it: char| it.is_alphanumeric() || it == '_')
            && (after.trim_start().starts_with("()")
                || before.ends_with("function ") && after.trim_start().starts_with('{'))
    };
    let rest = &script[script.match_indices(name).find(is_head)?.0..];
    let (rest, mut depth) = (&rest[rest.find('{')?..], 0);
    let end = rest.find(|it| {
        depth += i32::from(it == '{') - i32::from(it == '}');
        depth == 0
    });
    Some(&rest[..end.unwrap_or(rest.len())])
}

#[test]
fn a_trap_has_its_own_signals_and_the_text_of_its_functions() {
    assert!(Trap::all_in("trap 'rm -f x' exit\necho determine usr1\ntrap : term").is_empty());
    let script = "save() {\n cp -a ${job} x\n}\nend () { save; exit; }\n\
                  trap \"date >termed\" sigterm; trap 'kill $p;\n end' 10\ntouch done";
    let [term, usr1] = &Trap::all_in(script)[..] else { panic!() };
    assert!(term.signal == SIGTERM && term.has_word("date") && !term.may_exit());
    assert!(term.may_write("/a/termed".as_ref(), 0) && !term.may_write("/a/done".as_ref(), 0));
    assert!(usr1.signal == SIGUSR1 && usr1.has_word("cp") && usr1.may_exit());
    assert!(!usr1.has_word("touch"));
}

#[test]
fn a_place_in_a_trap_gives_one_step_unless_that_may_repeat() {
    let most = |action: &str| {
        let script = format!("save() {{ cp $1 x; }}\ntrap '{action}' usr1\n");
        let trap = Trap::all_in(&script).remove(0);
        let commands = (0..9).take_while(|&it| trap.may_run("cp", &["a".into()], it)).count();
        (commands, (0..9).take_while(|&it| trap.may_write("a".as_ref(), it)).count())
    };
    assert_eq!(most("cp $a x >>$log 2>&1"), (1, 1));
    assert_eq!(most("save $a; cp $b y"), (2, 0));
    assert_eq!(most("save $a; save $b"), (9, 0));
    assert_eq!(most("for f in $a; do cp $f x >$f.log; done"), (9, 9));
}
