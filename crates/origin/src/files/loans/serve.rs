//! What borrowers ask for.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use rustix::fs::{SeekFrom, seek, tell};
use serde_bytes::ByteBuf;
use tessellate_linux::calls::{Fd, Position};
use tessellate_protocol::loan::{Descriptor, ToBorrower, ToLender};
use tessellate_types::NodeId;

use super::offer::{Lending, is_outdated_by};
use super::{Lent, News, State};
use crate::OriginState;
use crate::files::Description;
use crate::files::read::read_once;
use crate::files::request::Stop;

/// The answer to a smaller store is delayed, so that the node gathers more for the next.
const WORTHWHILE_STORE: usize = 256 << 10;
/// A real call costs as much as copying so many bytes.
const BYTES_PER_CALL: usize = 1 << 10;
const GATHERING_TIME: Duration = Duration::from_millis(5);

impl OriginState {
    /// Never waits for a disk. The origin must not be retired, or retire meanwhile.
    pub(crate) fn on_borrower(
        self: &Arc<OriginState>,
        node: NodeId,
        loan: Descriptor,
        message: ToLender,
    ) {
        let job = self.clone();
        match message {
            ToLender::Fetch { from, len } => {
                self.pool.run(move || job.fetch(node, loan, from, len))
            }
            ToLender::Store { runs, returned } => {
                self.pool.run(move || job.store(node, loan, &runs, &returned))
            }
            ToLender::Ask => self.pool.run(move || job.on_ask(node, loan)),
            ToLender::Return { offset, calls } => self.take_back(node, loan, offset, calls),
        }
    }

    fn on_ask(&self, node: NodeId, loan: Descriptor) {
        let lending = Lending { job: self, files: &self.files, process: loan.process };
        if lending.offer_on_request(node, Fd(loan.number)).is_none() {
            self.files.loans.update(|lender| lender.decline(node, loan));
        }
    }

    /// `None` if the epoch is over. Drop it before answering, or a `close` might not be the last.
    fn lent_file(&self, loan: Descriptor) -> Option<Arc<Description>> {
        self.files.loans.state.lock().lender.find(loan).map(|loan| loan.file.file.clone())
    }

    /// A piece is withheld on an error, or if it may be newer than another that is out. The program
    /// then makes a real call, when it gets that far.
    fn fetch(&self, node: NodeId, loan: Descriptor, from: u64, len: usize) {
        let read = |file: Arc<Description>| read_once(&file, Position::At(from), len).ok();
        let piece = self.lent_file(loan).and_then(read);
        let news = News::Found { read: Some((loan.process, Fd(loan.number))) };
        let state = self.files.loans.state.lock();
        let is_news = state.lender.loans().iter().any(|loan| is_outdated_by(news, loan));
        drop(state);
        let piece = piece.filter(|_| !is_news).unwrap_or_default();
        self.files.loans.send(node, loan, ToBorrower::Fetched(piece.into()));
    }

    /// A store that fails is never answered, so no checkpoint or exit can get past it.
    fn store(
        &self,
        node: NodeId,
        loan: Descriptor,
        runs: &[(Descriptor, ByteBuf)],
        returned: &[(Descriptor, u64)],
    ) {
        let loans = &self.files.loans;
        let is_retired = self.is_retired.read();
        let (mut files, mut weight) = (BTreeMap::new(), 0);
        for runs in runs.chunk_by(|one, next| one.0 == next.0) {
            let (name, writes) = (runs[0].0, Vec::from_iter(runs.iter().map(|it| &it.1[..])));
            let file = files.entry(name).or_insert_with(|| self.lent_file(name));
            let Some(file) = file.as_ref().filter(|_| !*is_retired) else { return };
            weight += BYTES_PER_CALL + writes.iter().map(|it| it.len()).sum::<usize>();
            let written = match self.files.held_output(file) {
                Some(held) => held.take(writes).map_err(io::Error::other),
                None => self.write_all(file, &writes.concat()),
            };
            if let Err(error) = written {
                let what = "a write that the program was told had succeeded has failed";
                return self.events.halt(&format!("{}: {what}: {error}", name_of(file)));
            }
        }
        if !files.values().flatten().all(|file| self.files.has_room(file)) {
            loans.update(|lender| lender.recall(|it| it.pledge.descriptor == loan));
        }
        drop(files);
        returned.iter().for_each(|&(loan, calls)| self.take_back(node, loan, None, calls));
        drop(is_retired);

        if weight < WORTHWHILE_STORE && returned.is_empty() {
            let is_unhurried = |state: &mut State| {
                let is_wanted =
                    state.lender.loans().iter().any(|it| it.pledge.writes && it.is_recalled);
                state.lender.find(loan).is_some() && !is_wanted
            };
            loans.changed.wait_while_for(&mut loans.state.lock(), is_unhurried, GATHERING_TIME);
        }
        loans.send(node, loan, ToBorrower::Stored);
    }

    fn write_all(&self, file: &Description, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            match self.files.write(file, Position::Current, bytes) {
                Ok(count @ 1..) => bytes = &bytes[count as usize..],
                Err(Stop::Failed(errno)) => return Err(io::Error::from_raw_os_error(errno.0)),
                _ => return Err(io::ErrorKind::WriteZero.into()),
            }
        }
        Ok(())
    }

    /// As with a store, a loan that cannot be taken back stays out.
    fn take_back(&self, node: NodeId, loan: Descriptor, offset: Option<u64>, calls: u64) {
        let loans = &self.files.loans;
        let mut state = loans.state.lock();
        let Lent { file, terms, .. } = &state.lender.find(loan).expect("it was lent").file;
        if let Some((lent, offset)) = terms.offset().zip(offset)
            && (tell(file) != Ok(lent) || seek(file, SeekFrom::Start(offset)).is_err())
        {
            let why = "another process read from the same descriptor at the same time";
            let text = format!("{}: {why}; use --no-file-loans", name_of(file));
            drop(state);
            return self.events.halt(&text);
        }
        file.habit.lock().loan_ended(calls);
        state.lender.take_back(node, loan);
        loans.changed.notify_all();
    }
}

fn name_of(file: &Description) -> String {
    String::from_utf8_lossy(&file.path().unwrap_or_default()).into_owned()
}
