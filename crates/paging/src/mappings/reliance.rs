//! Holding back the answer to a revocation while bytes are used outside the page tables.

use std::sync::Arc;

use antidote::Mutex;
use rustc_hash::FxHashMap;
use tessellate_protocol::mapping::Asker;
use tessellate_types::Span;

use crate::link::Link;
use crate::messages::PeerReply;

#[derive(Default)]
pub struct Reliances(Mutex<State>);

#[derive(Default)]
struct State {
    begun: u64,
    current: FxHashMap<u64, (Vec<Span>, Vec<Arc<Acknowledgement>>)>,
}

/// Any right that is found after this was made lasts until it is dropped.
pub struct Reliance(&'static Reliances, u64);

/// It is sent when it is dropped.
struct Acknowledgement(&'static Link, Asker);

impl Reliances {
    pub fn begin(&'static self, spans: Vec<Span>) -> Reliance {
        let State { begun, current } = &mut *self.0.lock();
        *begun += 1;
        current.insert(*begun, (spans, Vec::new()));
        Reliance(self, *begun)
    }

    /// The rights to `span` have just been given up.
    pub fn acknowledge(&self, link: &'static Link, asker: Asker, span: Span) {
        let answer = Arc::new(Acknowledgement(link, asker));
        for (spans, held) in self.0.lock().current.values_mut() {
            held.extend(spans.iter().any(|it| it.overlaps(span)).then(|| answer.clone()));
        }
    }
}

impl Drop for Reliance {
    fn drop(&mut self) {
        let ended = self.0.0.lock().current.remove(&self.1);
        // Not under the lock, since it may send.
        drop(ended);
    }
}

impl Drop for Acknowledgement {
    fn drop(&mut self) {
        self.0.reply(self.1, PeerReply::Ack);
    }
}
