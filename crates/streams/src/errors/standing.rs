//! What a pipe, a terminal or a file that we may not rewrite has been given since the last commit.

use std::collections::BTreeMap;

use super::repeats::Repeats;

/// What comes after so much is not noted until the next cut, and so may come twice.
const MOST_NOTED: usize = 64 << 20;

/// By the mark of the cut that each follows.
#[derive(Default)]
pub struct Standing(BTreeMap<String, Part>);

struct Part {
    text: Vec<u8>,
    begins_mid_line: bool,
    is_cut_short: bool,
}

impl Standing {
    pub fn begin(&mut self, mark: String, begins_mid_line: bool) {
        self.0.insert(mark, Part { text: Vec::new(), begins_mid_line, is_cut_short: false });
    }

    pub fn add(&mut self, bytes: &[u8]) {
        let len = self.0.values().map(|it| it.text.len()).sum::<usize>();
        let Some(part) = self.0.values_mut().next_back() else { return };
        part.is_cut_short |= len + bytes.len() > MOST_NOTED;
        if !part.is_cut_short {
            part.text.extend(bytes);
        }
    }

    pub fn discard_before(&mut self, mark: &str) {
        self.0 = self.0.split_off(mark);
    }

    /// The lines since that cut become owed. Returns whether they were all noted.
    pub fn go_back_to(&mut self, mark: &str, repeats: &mut Repeats) -> bool {
        let parts = Vec::from_iter(self.0.split_off(mark).into_values());
        let mut is_rest = parts.first().is_some_and(|it| it.begins_mid_line);
        repeats.rewind(is_rest);
        // `None` if its start is not known.
        let mut line = Some(Vec::new());
        for part in &parts {
            for piece in part.text.split_inclusive(|&it| it == b'\n') {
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
            line = line.filter(|_| !part.is_cut_short);
        }
        !parts.iter().any(|it| it.is_cut_short)
    }
}

#[test]
fn a_gap_joins_no_pieces_of_two_lines() {
    let (mut standing, mut repeats) = (Standing::default(), Repeats::default());
    standing.begin("1".into(), false);
    standing.add(b"one\nreads=1");
    standing.add(&vec![b'\n'; MOST_NOTED]);
    standing.begin("2".into(), true);
    standing.add(b"00\ntwo\n");
    assert!(!standing.go_back_to("1", &mut repeats));
    let is_owed =
        |line: &str| matches!(repeats.step(line.as_bytes()), super::repeats::Step::Leave(_));
    assert_eq!(["one\n", "reads=100\n", "00\n", "two\n"].map(is_owed), [true, false, false, true]);
}
