//! Passes the guest's writes on, one at a time, less the lines that are there already.

use std::fs::File;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{FileType, fstat};
use rustix::io::Errno;
use tessellate_hostfs::floor::{Floor, Speaker};
use tessellate_hostfs::{Inode, Kind};
use tessellate_rollback::Launch;

use super::heard::Heard;
use super::relay::Relay;
use super::repeats::{Repeats, Step};
use super::{ErrorFile, Stretch};

/// For the start of an owed line, once the program has caught up. It may as well be that of a progress bar.
const LONGEST_HELD: Duration = Duration::from_secs(1);
/// A write to a stream then lets its caller see whether it has been cancelled.
const LONGEST_WAIT_FOR_TURN: Duration = Duration::from_millis(100);

/// Finds us in whatever keeps us alive, for a thread of our own.
pub type Parts<H> = fn(&H) -> (&Launch, &ErrorFile);

/// Held throughout a write, which may wait for a reader.
#[derive(Default)]
pub struct Turn {
    pub repeats: Repeats,
    /// Standard error, if its undone lines are known by their places. Otherwise they are `Standing`.
    pub file: Option<Arc<File>>,
    /// Of what that is owed, until this changes. Some lines stay owed all night.
    pub owed_notes: Option<Vec<u8>>,
    pub heard: Heard,
    pub relay: Relay,
    /// When what is held must be written.
    pub due: Option<Instant>,
    is_watched: bool,
}

impl ErrorFile {
    /// Whether writes to it go through [`ErrorFile::say`].
    pub fn is_behind(launch: &Launch, inode: Inode, kind: Kind) -> bool {
        kind != Kind::Device && super::own_slot(launch).is_some_and(|it| it.1 == inode)
    }

    /// `write` is a real write, at the file's offset. Returns how many of `bytes` are dealt with.
    pub fn say<E: From<Errno>>(
        &self,
        is_stream: bool,
        bytes: &[u8],
        mut write: impl FnMut(&[u8]) -> Result<usize, E>,
    ) -> Result<usize, E> {
        let turn = match is_stream {
            true => &mut *self.turn_within(LONGEST_WAIT_FOR_TURN).ok_or(Errno::INTR)?,
            false => &mut *self.turn.lock(),
        };
        if bytes.is_empty() {
            return write(bytes);
        }
        self.sift(turn, bytes, write)
    }

    pub(super) fn sift<E: From<Errno>>(
        &self,
        turn: &mut Turn,
        bytes: &[u8],
        mut write: impl FnMut(&[u8]) -> Result<usize, E>,
    ) -> Result<usize, E> {
        let mut done = 0;
        while let rest @ [_, ..] = &bytes[done..] {
            match turn.repeats.step(rest) {
                Step::Held(len) => done += len,
                Step::LeftOut(len, line, at) => {
                    self.leave_out(turn, &line, at);
                    done += len;
                }
                Step::Give(len) => {
                    let count =
                        match self.give_held(turn, &mut write).and_then(|()| write(&rest[..len])) {
                            Err(error) if done == 0 => return Err(error),
                            // The caller meets an error again when it tries the rest.
                            outcome => outcome.unwrap_or(0),
                        };
                    self.gave(turn, &rest[..count]);
                    done += count;
                    if count < len {
                        break;
                    }
                }
            }
        }
        Ok(done)
    }

    fn leave_out(&self, turn: &mut Turn, line: &[u8], at: u64) {
        (turn.due, turn.owed_notes) = (None, None);
        match &turn.file {
            Some(file) => self.state.lock().left_out(file, Stretch::of(at, line), line),
            None => self.stands(line),
        }
    }

    fn stands(&self, bytes: &[u8]) {
        self.state.lock().piped(bytes);
        self.standing.lock().add(bytes);
    }

    fn gave(&self, turn: &mut Turn, bytes: &[u8]) {
        turn.repeats.count(bytes);
        if turn.file.is_none() {
            turn.heard.add(bytes);
            self.stands(bytes);
        }
    }

    fn give_held<E: From<Errno>>(
        &self,
        turn: &mut Turn,
        write: &mut impl FnMut(&[u8]) -> Result<usize, E>,
    ) -> Result<(), E> {
        while !turn.repeats.held.is_empty() {
            let count @ 1.. = write(&turn.repeats.held)? else { return Err(Errno::IO.into()) };
            let given = Vec::from_iter(turn.repeats.held.drain(..count));
            self.gave(turn, &given);
        }
        turn.due = None;
        Ok(())
    }

    /// For after each turn. Has what is held written when it is due.
    pub fn watch_held<H: Send + Sync + 'static>(&self, host: &Arc<H>, parts: Parts<H>) {
        // Whoever has the turn comes here too.
        let Some(mut turn) = self.turn.try_lock() else { return };
        if turn.repeats.held.is_empty() || turn.repeats.behind > 0 {
            return;
        }
        turn.due.get_or_insert_with(|| Instant::now() + LONGEST_HELD);
        if turn.is_watched {
            return;
        }
        let own = host.clone();
        let watch = move || {
            let (launch, errors) = parts(&own);
            let mut turn = errors.turn.lock();
            while let Some(due) = turn.due.filter(|&it| it > Instant::now()) {
                MutexGuard::unlocked(&mut turn, || thread::sleep(due - Instant::now()));
            }
            if turn.due.is_some() {
                errors.give_held_unasked(launch, &mut turn);
            }
            turn.is_watched = false;
        };
        turn.is_watched = thread::Builder::new().spawn(watch).is_ok();
        if !turn.is_watched {
            self.give_held_unasked(parts(host).0, &mut turn);
        }
    }

    /// If that fails, the program's next write tries again and hears of it.
    fn give_held_unasked(&self, launch: &Launch, turn: &mut Turn) {
        let _ = self.give_held(turn, &mut |bytes| self.write_unasked(launch, bytes));
    }

    pub(super) fn write_unasked(&self, launch: &Launch, bytes: &[u8]) -> Result<usize, Errno> {
        let (file, _) = super::own_slot(launch).ok_or(Errno::BADF)?;
        let is_file = FileType::from_raw_mode(fstat(&file)?.st_mode).is_file();
        let _floor = (!is_file).then(|| Floor::wait(Speaker::Commands));
        loop {
            let write = || rustix::io::write(&file, bytes);
            match if is_file { self.write(launch, (&file, None), bytes, write) } else { write() } {
                Err(Errno::AGAIN | Errno::INTR) => {
                    let _ = poll(&mut [PollFd::new(&file, PollFlags::OUT)], None);
                }
                outcome => return outcome,
            }
        }
    }

    /// For the exit, since the program and its commands have been told that all is written.
    pub fn hold_nothing(&self, launch: &Launch) {
        let turn = &mut *self.turn.lock();
        let _ = self.pass_on(launch, turn);
        self.give_held_unasked(launch, turn);
        let _ = self.state.lock().seal_end();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::path::Path;

    use parking_lot::Mutex;

    use super::*;
    use crate::UnfinishedLine;

    /// A pipe, all that its reader has been given, and the cuts.
    #[derive(Default)]
    struct Pipe(ErrorFile, Mutex<Vec<u8>>, Mutex<BTreeMap<String, UnfinishedLine>>);

    impl Pipe {
        fn cut(&self, mark: &str) {
            self.0.standing.lock().begin(mark.into(), Path::new("/dev/null"));
            self.2.lock().insert(mark.into(), self.0.turn.lock().repeats.unfinished());
        }

        fn recover(&self, mark: &str, next: &str) {
            self.0.turn.lock().repeats.rewind(Path::new("/dev/null"), &self.2.lock()[mark]);
            assert!(self.0.standing.lock().go_back_to(mark, &mut self.0.turn.lock().repeats));
            self.cut(next);
        }

        /// The pipe takes no more than `room` bytes.
        fn try_to_say(&self, text: &str, mut room: usize) -> Result<usize, Errno> {
            self.0.say(false, text.as_bytes(), |bytes| {
                let count @ 1.. = bytes.len().min(room) else { return Err(Errno::AGAIN) };
                self.1.lock().extend(&bytes[..count]);
                room -= count;
                Ok(count)
            })
        }

        fn say(&self, pieces: &[&str]) -> String {
            pieces.iter().for_each(|it| assert_eq!(self.try_to_say(it, usize::MAX), Ok(it.len())));
            String::from_utf8(std::mem::take(&mut self.1.lock())).unwrap()
        }
    }

    #[test]
    fn an_undone_line_stands_for_one_like_it() {
        let pipe = Pipe::default();
        pipe.cut("1");
        assert_eq!(pipe.say(&["same\n", "same\n"]), "same\nsame\n");
        pipe.cut("2");
        pipe.say(&["took 3 s\nsame\nsame\nreads=100\n"]);
        pipe.recover("2", "3");
        assert_eq!(pipe.say(&["took ", "4 s\nsame\n"]), "took 4 s\n");
        pipe.recover("2", "4");
        let all = ["took 4 s\n", "reads=", "100\nsame\nnew\nsame\nsame\nreads=100\n"];
        assert_eq!(pipe.say(&all), "new\nsame\nreads=100\n");
    }

    #[test]
    fn the_rest_of_a_line_stands_for_no_whole_one() {
        for (mark, again, given) in [
            ("1", "reads=100\n100\n", "100\n"),
            ("2", "100\n100\n", "100\n"),
            ("2", "7\n100\n", "7\n100\n"),
        ] {
            let pipe = Pipe::default();
            pipe.cut("1");
            pipe.say(&["reads="]);
            pipe.cut("2");
            pipe.say(&["100\n"]);
            pipe.recover(mark, "3");
            assert_eq!(pipe.say(&[again]), given);
        }
    }

    #[test]
    fn a_held_start_outlasts_a_cut() {
        for (rest, given) in [("100\n", ""), ("7\n", "reads=7\n")] {
            let pipe = Pipe::default();
            pipe.cut("1");
            pipe.say(&["reads=100\n"]);
            pipe.recover("1", "2");
            assert_eq!(pipe.say(&["reads="]), "");
            pipe.cut("3");
            assert_eq!(pipe.say(&["100\n"]), "");
            pipe.recover("3", "4");
            assert_eq!(pipe.say(&[rest]), given);
        }
    }

    #[test]
    fn only_what_a_write_has_taken_is_there() {
        let pipe = Pipe::default();
        pipe.cut("1");
        assert_eq!(pipe.try_to_say("one\n", 0), Err(Errno::AGAIN));
        assert_eq!(pipe.try_to_say("two\nthree\n", 4), Ok(4));
        assert_eq!(pipe.say(&[]), "two\n");
        pipe.recover("1", "2");
        assert_eq!(pipe.try_to_say("tw", 0), Ok(2));
        assert_eq!(pipe.try_to_say("elve\n", 1), Err(Errno::AGAIN));
        assert_eq!(pipe.try_to_say("elve\ntwo\none\n", 6), Ok(9));
        assert_eq!(pipe.say(&["one\nthree\n"]), "twelve\none\nthree\n");
    }

    #[test]
    fn threads_may_say_their_lines_in_another_order() {
        let pipe = Pipe::default();
        let run = |count: usize| {
            let say = |it: usize| pipe.try_to_say(&format!("{}\n", it % 10), usize::MAX).unwrap();
            thread::scope(|scope| {
                (0..16).for_each(|_| _ = scope.spawn(|| (0..count).map(say).sum::<usize>()))
            });
        };
        pipe.cut("1");
        run(333);
        pipe.recover("1", "2");
        run(1000);
        let given = pipe.say(&[]);
        (0..10).for_each(|it| assert_eq!(given.matches(&format!("{it}\n")).count(), 1600));
    }
}
