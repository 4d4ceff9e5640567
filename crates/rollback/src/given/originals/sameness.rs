//! Whether a command that is given again has redirections with which the job can go on.
//!
//! Only the kinds of descriptors are compared here, with names and offsets. The bytes of files and
//! streams are checked as each is taken up.

use std::collections::BTreeSet;

use libc::{STDERR_FILENO, STDIN_FILENO, STDOUT_FILENO};
use rustix::fs::OFlags;

use super::{Original, Originals, Sort};
use crate::given::Role;

/// A shell's redirections end here. One above is in the command, as `/dev/fd/63`, or has only leaked.
const LAST_REDIRECTED: i32 = 9;

/// What a descriptor is to the command.
#[derive(Clone, Copy, PartialEq)]
enum End {
    Closed,
    /// `/dev/null`.
    Nothing,
    Device,
    Terminal,
    Stream,
    ReadFile,
    WrittenFile,
}

impl Originals {
    /// The first descriptor that `now` has otherwise, so that the job would not use it as a new run would.
    pub fn difference(&self, now: &Originals, output_is_log: bool) -> Option<String> {
        let numbers = BTreeSet::from_iter(self.0.keys().chain(now.0.keys()).copied());
        numbers.into_iter().filter(|&it| self.are_known() && it != STDERR_FILENO).find_map(
            |number| {
                let (old, new) = (self.0.get(&number), now.0.get(&number));
                let is_log = output_is_log && number == STDOUT_FILENO;
                (!can_take_place(number, old, new, is_log)).then(|| {
                    format!(
                        "had {} as descriptor {number}, and this has {}",
                        shown(old),
                        shown(new)
                    )
                })
            },
        )
    }

    /// The same, for a job that starts afresh. That takes any, but moves each of its files back.
    pub fn difference_in_offsets(&self, now: &Originals) -> Option<String> {
        let is_same_file = |number: &i32| {
            let both = self.0.get(number).zip(now.0.get(number));
            both.is_some_and(|(old, new)| {
                old.name == new.name
                    && [old, new].iter().all(|it| it.sort == Sort::File && it.can_be_read())
            })
        };
        let [old, new] = [self, now].map(|all| {
            Originals(all.0.clone().into_iter().filter(|it| is_same_file(&it.0)).collect())
        });
        old.difference(&new, false)
    }
}

fn can_take_place(
    number: i32,
    old: Option<&Original>,
    new: Option<&Original>,
    is_log: bool,
) -> bool {
    use End::*;
    let (Some(before), Some(now)) = (old, new) else {
        // The job halts if it wants a stream that it lacks.
        return number > LAST_REDIRECTED || end(old) == Stream;
    };
    let is_output = number == STDOUT_FILENO || number != STDIN_FILENO && !before.can_be_read();
    // Any other may be a lock, in which the script has written its own number.
    let is_same_start =
        before.name == now.name && (number != STDIN_FILENO || before.offset == now.offset);
    match (end(old), end(new)) {
        (Nothing | Terminal, Nothing | Terminal) => true,
        (Device, Device) => before.name == now.name,
        (ReadFile, ReadFile) => before.offset == now.offset,
        (WrittenFile, WrittenFile) => {
            !before.is_for_update() && !now.is_for_update() || is_same_start
        }
        // What was held is given again, or else the command is refused.
        (Stream | Terminal, Stream | WrittenFile | Terminal | Nothing) if is_output => true,
        (Nothing | WrittenFile, Stream) => is_log,
        // What was read is compared.
        (Stream, Stream) => true,
        _ => false,
    }
}

impl Original {
    /// As from `<>`, with something to read.
    fn is_for_update(&self) -> bool {
        self.can_be_read() && self.len > 0 && !self.flags().contains(OFlags::APPEND)
    }
}

fn end(descriptor: Option<&Original>) -> End {
    let Some(it) = descriptor else { return End::Closed };
    match (it.sort, it.role) {
        (Sort::Device, _) if it.name == Some("/dev/null".into()) => End::Nothing,
        (Sort::Device, _) => End::Device,
        (Sort::Terminal, _) => End::Terminal,
        (Sort::Stream, _) | (Sort::File, Role::Held | Role::Replayed | Role::Passed) => End::Stream,
        (Sort::File, Role::Read) => End::ReadFile,
        (Sort::File, Role::Written) | (Sort::Uncuttable, _) => End::WrittenFile,
    }
}

fn shown(descriptor: Option<&Original>) -> String {
    match (descriptor, end(descriptor)) {
        (None, _) => "nothing".into(),
        (_, End::Terminal) => "a terminal".into(),
        (Some(it), end) => {
            let name = match &it.name {
                Some(name) => name.display().to_string(),
                None if end == End::Stream => "a pipe or socket".into(),
                None => "a file without a name".into(),
            };
            match end == End::ReadFile || it.is_for_update() {
                true => format!("{name} from byte {}", it.offset),
                false => name,
            }
        }
    }
}
