//! The `#!` line.

use super::Unloadable;

/// Linux looks no further than this.
const LONGEST_LINE: usize = 255;

#[derive(Debug, PartialEq, Eq)]
pub struct Script<'a> {
    pub interpreter: &'a [u8],
    /// The rest of the line, as one argument.
    pub argument: Option<&'a [u8]>,
}

impl Script<'_> {
    /// `None` if the file is not a script.
    pub fn parse(head: &[u8]) -> Option<Result<Script<'_>, Unloadable>> {
        let text = head[..head.len().min(LONGEST_LINE)].strip_prefix(b"#!")?;
        let ends_line = |byte: &u8| matches!(byte, b'\n' | 0);
        let line = skip_blanks(text.split(ends_line).next()?);
        let (interpreter, rest) =
            line.split_at(line.iter().position(is_blank).unwrap_or(line.len()));

        let goes_on =
            head.get(LONGEST_LINE).is_some_and(|next| !is_blank(next) && !ends_line(next));
        if interpreter.is_empty() || (goes_on && rest.is_empty() && !text.iter().any(ends_line)) {
            return Some(Err(Unloadable::Malformed("its #! line is empty or too long")));
        }
        let rest = skip_blanks(rest);
        let argument = rest.iter().rposition(|byte| !is_blank(byte)).map(|last| &rest[..=last]);
        Some(Ok(Script { interpreter, argument }))
    }
}

fn is_blank(byte: &u8) -> bool {
    matches!(byte, b' ' | b'\t')
}

fn skip_blanks(text: &[u8]) -> &[u8] {
    &text[text.iter().take_while(|byte| is_blank(byte)).count()..]
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(text: &str) -> Option<Script<'_>> {
        Script::parse(text.as_bytes()).unwrap().ok()
    }

    #[test]
    fn the_rest_of_the_line_is_one_argument() {
        let env = |argument| Some(Script { interpreter: b"/bin/env", argument });
        assert_eq!(parse("#!/bin/env"), env(None));
        assert_eq!(parse("#! \t/bin/env \nx y"), env(None));
        assert_eq!(parse("#!/bin/env  a b \n"), env(Some(b"a b")));
    }

    #[test]
    fn an_argument_may_be_cut_short_but_not_the_interpreter() {
        assert_eq!(parse(&format!("#!/a {:x<300}", "")).unwrap().argument.unwrap().len(), 250);
        assert!(parse(&format!("#!{:x<253}\n", "")).is_some());
        assert_eq!(parse(&format!("#!{:x<254}\n", "")), None);
        assert_eq!(parse("#! \n/bin/sh"), None);
    }
}
