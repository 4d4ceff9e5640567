//! What a pipe, a terminal or a file that we may not rewrite has been given since the last commit.

use std::collections::BTreeMap;
use std::path::Path;

use super::repeats::{LONGEST_LINE, Repeats};
use super::scratch::Scratch;

const READ_AT_ONCE: u64 = 1 << 20;

/// By the mark of the cut that each follows.
#[derive(Default)]
pub struct Standing(BTreeMap<String, Part>);

struct Part {
    text: Scratch,
    /// The disk had no room for the rest.
    is_cut_short: bool,
}

impl Standing {
    pub fn begin(&mut self, mark: String, directory: &Path) {
        self.0.insert(mark, Part { text: Scratch::new(directory), is_cut_short: false });
    }

    pub fn add(&mut self, bytes: &[u8]) {
        let Some(part) = self.0.values_mut().next_back() else { return };
        part.is_cut_short = part.is_cut_short || part.text.add(bytes).is_err();
    }

    pub fn discard_before(&mut self, mark: &str) {
        self.0 = self.0.split_off(mark);
    }

    /// The lines since that cut become owed. `repeats` has gone back to it. Returns whether they were all noted.
    pub fn go_back_to(&mut self, mark: &str, repeats: &mut Repeats) -> bool {
        let (mut is_rest, mut is_all_noted) = (repeats.unfinished().is_begun, true);
        // `None` if its start is not known.
        let mut line = Some(Vec::new());
        for Part { text, mut is_cut_short } in self.0.split_off(mark).into_values() {
            for at in (0..text.end()).step_by(READ_AT_ONCE as usize) {
                let mut bytes = vec![0; READ_AT_ONCE.min(text.end() - at) as usize];
                if text.read(at, &mut bytes).is_err() {
                    is_cut_short = true;
                    break;
                }
                for piece in bytes.split_inclusive(|&it| it == b'\n') {
                    line = line.filter(|it| it.len() + piece.len() <= LONGEST_LINE);
                    line.iter_mut().for_each(|it| it.extend(piece));
                    if piece.ends_with(b"\n") {
                        match line.replace(Vec::new()) {
                            Some(rest) if is_rest => repeats.owe_rest(&rest, 0),
                            Some(line) => repeats.owe(&line, 0),
                            None => {}
                        }
                        is_rest = false;
                    }
                }
            }
            line = line.filter(|_| !is_cut_short);
            is_all_noted &= !is_cut_short;
        }
        is_all_noted
    }
}

#[test]
fn a_gap_joins_no_pieces_of_two_lines() {
    let (mut standing, mut repeats) = (Standing::default(), Repeats::default());
    let nowhere = Path::new("/dev/null");
    standing.begin("1".into(), nowhere);
    standing.add(&[&[b'x'; 2 << 20][..], b"\none\nreads=1"].concat());
    standing.add(b"\n");
    standing.begin("2".into(), nowhere);
    standing.add(b"00\ntwo\n");
    assert!(!standing.go_back_to("1", &mut repeats));
    let is_owed = |line: &str| repeats.owed.has(line.as_bytes());
    assert_eq!(["one\n", "reads=100\n", "00\n", "two\n"].map(is_owed), [true, false, false, true]);
}
