//! Guesses which files a child reads, from the words of a command.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

/// What stands around a name in a shell's line, a list, or an option's value.
const SEPARATORS: &[u8] = b" \t\n<|;&()'\"`=,:@";

/// The argument itself, and each word in it but those that a shell would write to.
pub fn possible_names(argument: &[u8]) -> impl Iterator<Item = &Path> {
    let pieces = argument.split(|&byte| byte == b'>').enumerate();
    let words = pieces.flat_map(|(place, piece)| words(piece).skip(place.min(1)));
    let parts = words.filter(move |word| *word != argument);
    parts.chain([argument]).map(|word| Path::new(OsStr::from_bytes(word)))
}

/// The words of a command that name what it reads and writes, by the usual ways of saying so.
#[derive(Default)]
pub struct Roles {
    pub read: Vec<PathBuf>,
    pub written: Vec<PathBuf>,
}

impl Roles {
    pub fn in_command<'a>(command: impl Iterator<Item = &'a [u8]>) -> Roles {
        let line = Vec::from_iter(command).join(&b' ');
        let (mut read, mut written) = (Vec::new(), Vec::new());
        for simple in line.split(|byte| b"\n|;&()`".contains(byte)) {
            let after = |sign| simple.split(move |&it| it == sign).skip(1).flat_map(first_word);
            read.extend(after(b'<'));
            written.extend(after(b'>'));
            let is_operand = |word: &&[u8]| {
                let is_redirected = after(b'<').chain(after(b'>')).any(|it| it == *word);
                !is_redirected && !word.starts_with(b"-") && !word.contains(&b'>')
            };
            let words = Vec::from_iter(words(simple));
            for (place, word) in words.iter().enumerate() {
                let rest = &words[place + 1..];
                let operands = rest.iter().copied().filter(is_operand);
                match word.rsplit(|&byte| byte == b'/').next().unwrap_or_default() {
                    b"-cd" | b"-dc" | b"cat" | b"bzcat" | b"xzcat" | b"zcat" | b"zstdcat" => {
                        read.extend(rest)
                    }
                    b"-o" | b"--out" | b"--output" => written.extend(rest.first()),
                    b"cp" | b"ln" | b"mv" if !rest.iter().any(|it| names_target(it)) => {
                        written.extend(operands.skip(1).last())
                    }
                    b"rm" | b"tee" | b"touch" => written.extend(operands),
                    _ => {}
                }
            }
        }
        let paths = |all: Vec<&[u8]>| all.iter().map(|it| OsStr::from_bytes(it).into()).collect();
        Roles { read: paths(read), written: paths(written) }
    }
}

/// After such an option, all operands are sources.
fn names_target(option: &[u8]) -> bool {
    matches!(option, [b'-', letter, ..] if *letter != b'-') && option.ends_with(b"t")
        || option == b"--target-directory"
}

fn first_word(text: &[u8]) -> Option<&[u8]> {
    words(text).next()
}

fn words(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split(|byte| SEPARATORS.contains(byte)).filter(|it| !it.is_empty())
}

/// Those of the variables, each given as `NAME=VALUE`, that a shell would put in the argument.
pub fn values_used<'a>(argument: &[u8], variables: &[&'a [u8]]) -> Vec<&'a [u8]> {
    let value = |piece: &[u8]| {
        let piece = piece.strip_prefix(b"{").unwrap_or(piece);
        let name = piece.split(|it| !it.is_ascii_alphanumeric() && *it != b'_').next()?;
        variables.iter().find_map(|it| it.strip_prefix(name)?.strip_prefix(b"="))
    };
    argument.split(|&byte| byte == b'$').skip(1).filter_map(value).collect()
}

#[test]
fn a_shells_line_may_name_a_file_by_a_variable() {
    let variables: [&[u8]; 4] = [b"AB=wrong", b"A=reads", b"B_1=more", b"cat=wrong"];
    assert_eq!(values_used(b"cat $A \"${B_1}\" $C $", &variables), [&b"reads"[..], b"more"]);
}

#[test]
fn a_shells_line_names_what_it_reads_and_not_what_it_writes() {
    let line = "gzip -dc <'a.gz' | sort --with=b,c >> log; cat d";
    let names = Vec::from_iter(possible_names(line.as_bytes()).flat_map(Path::to_str));
    assert_eq!(names, ["gzip", "-dc", "a.gz", "sort", "--with", "b", "c", "cat", "d", line]);
}

#[test]
fn the_usual_commands_say_what_they_read_and_write() {
    let line = ["sh", "-c", "/bin/gzip -dc a | sort -o b c; tr x y <d >>'e' && ln -sf f g"];
    let Roles { read, written } = Roles::in_command(line.iter().map(|it| it.as_bytes()));
    assert_eq!(read, ["a", "d"].map(Path::new));
    assert_eq!(written, ["b", "e", "g"].map(Path::new));
}

#[test]
fn sources_and_redirections_are_not_targets() {
    let line = "tee a <b; cp -pt c d; ln -s e; cp f g 2>h; mv i j > k";
    let written = Roles::in_command([line.as_bytes()].into_iter()).written;
    assert_eq!(written, ["a", "h", "g", "k", "j"].map(Path::new));
}
