//! The files that a command may name. A new launcher holds even `resume` to those.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

/// What stands around a name in a shell's line, a list, or an option's value.
const SEPARATORS: &[u8] = b" \t\n<|;&()'\"`=,:@";

/// The argument itself, and each word in it but those that a shell would write to.
pub fn possible_names(argument: &[u8]) -> impl Iterator<Item = &Path> {
    let pieces = argument.split(|&byte| byte == b'>').enumerate();
    let words = pieces.flat_map(|(place, piece)| words(piece).skip(place.min(1)));
    let parts = words.filter(move |word| *word != argument);
    parts.chain([argument]).map(|word| Path::new(OsStr::from_bytes(word)))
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
